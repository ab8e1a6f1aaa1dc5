# Bug 149: a new log server does not join while two that had joined are lost and only one runs

This is fixed for a cluster's first start, where it broke the promise of progress. It lost nothing. [A fix of bug 73](73-no-witness.md#a-log-that-began-on-later-servers) had caused it.

## How it showed

An independent review found that seed 8101506 of the `ledger` scenario made no progress after its storm, which was one of about 86,000 seeds. Any change of the simulator's draws moves it to another seed, so `make soak` can meet it.
Three of four servers joined, and the fourth lost power before it had. Two of the three were then lost for good, and not declared lost. The fourth waited for them, so two servers ran and no log began.

## Cause

A new server joins once two others have made a mark, or fewer than two have not. Here one has, and two have not.

## Why it stayed

The new server cannot tell lost servers from ones that are only cut off. If it joined, a log could begin on it and the one that runs. A backup from before it came could then be restored, and run with the two absent servers.
To those that is a sound first start with one server away, so they would begin the log again, empty. One of the two runs must wait, and this one is the rarer.

A narrower rule was considered, and not built: a server need not wait for those that joined after its own first mark. The registry does not keep that order across the server's restarts.

## Fix

No server joins before [`anabranch init`](../init.md), which names the servers that answer it. So the two that are lost never belong to the cluster, and the two that run begin the log.

The wait itself stays in a cluster that exists, since a backup could otherwise hide the new server. Two of that cluster's three servers are then lost, so it has no quorum.
The server's log and `/readyz` say `it is new`, and name the servers to start or to declare lost.

## Tests

In `cargo test -p anabranch-sim --test sim log_hazards::first_starts::`, `a_log_begins_on_one_old_server_and_a_new_one_though_two_others_are_lost` has lost its mark.
`a_new_server_waits_for_two_absent_ones_until_one_returns_or_both_are_declared_lost` shows the wait that stays, and both ways out.
