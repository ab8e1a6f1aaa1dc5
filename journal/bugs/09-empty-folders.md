# Bug 9: one start on empty folders destroyed a cluster whose disks were all intact

## How it showed

After a stop of everything, the three log servers were started on empty folders, as when volumes are not mounted yet. A takeover ended each log where the empty
servers said. With the real disks back, streams and their events were gone.

## Cause

A server with no manifest started afresh although the registry had its mark, and overwrote that mark, which disowned the real disk. A takeover accepted
an end on which all members agreed, even if every one of them had an empty disk.

## Fix

- What an empty disk lacks is never evidence ([bug 1](01-believed-after-a-wait.md)).
- A server whose folder is not the one that made its latest mark waits before it writes anything, registers or answers (`log-server/src/rejoin.rs`). It goes on once the
  other servers show that every log is intact without it: they hold every entry of its closed ledgers, and a quorum of its open ledger has an unbroken lineage.
  So one wiped server rejoins unaided, and a majority never does. That also keeps an owner that is still running from acknowledging events onto the wrong folders.
- Otherwise it waits for `anabranch node declare-lost`, and says so in its log and in `/readyz`.
- The simulator has the new fault `empty_folders`. With the wait taken out, 6 of the first 31 seeds of `ledger` failed.

## Tests

- `cargo test -p anabranch-cli --test cli operators::empty_folders::` has the two that showed it.
- `cargo test -p anabranch-sim --test sim log_hazards::empty_folders::` has an owner that lives through it, idle servers beside the log's own, folders that are emptied one after another, and the operator's step.

## Cost

Availability: a wiped server cannot rejoin while any log lacks a quorum of sound servers without it, where it used to help make up a quorum. It waits for those servers or for an operator.
A server that did rejoin on an empty folder has disowned its old disk, which then counts as an old copy: what it has is used, and what it lacks proves nothing.
Protocol: log servers now call each other, at such a start only. No format changed.

## What failed on the way

Two designs were rejected on paper. Remembering the old disk's mark lets that disk return, but a running owner would roll to the empty folders and acknowledge events there.
Deciding from the registry alone cannot tell a closed ledger that has been repaired from one that has not.

## Attempt to break it

An independent review found nothing. In the simulator it crashed a new cluster's servers three times each, after each of their first 150 steps, with and without loss of power, and none waited for a disk.
Wipes were also among the faults of the 1,000 seeds in [bug 1](01-believed-after-a-wait.md). On real processes it restarted `anabranch up` after a stop, a kill, one wiped folder and then another, and two folders that were missing and then put back.
With four servers it removed one, wiped the other three in turn, and started the removed one empty. Each time the cluster became whole with every event.
It checked that the `ledger` scenario still requires an inherited entry on a quorum of the servers' own disks.
