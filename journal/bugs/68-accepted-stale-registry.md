# Bug 68: after `--accept-stale-registry`, the cluster was called whole and went on losing new events

## How it showed

After the runbook's last resort for a stale registry, `node wait` said that the cluster was whole. New events were acknowledged and read, and
vanished at the next takeover. New commits succeeded and never appeared, and a new stream held another stream's events.

## Cause

The flag only excused the checks. Each log went back to its last takeover before the backup, so they went back by different amounts.

- Epochs were claimed again, and so ledgers' numbers were used again. A log server took a new entry for a repeat of the old one under its number.
- The controller handed out the ids of streams, segments and orders again. A container passed over an order whose number it had had, and the
  leader took its answer for the completion of that order.

## Fix

- A log server that is given the flag, and finds the registry stale, first writes a `Salvage` record there. From then on the cluster can only be
  read, with or without the flag. Hosts take no appends, and neither write nor delete objects. The leader places containers and answers
  questions, and refuses everything else. `status` says `READ-ONLY`, and `node wait` never says "whole". New ledgers get numbers that no earlier owner can have used.
- `anabranch salvage` prints what is left of a stream. It needs no cut, and reads each segment as far as its container has it. The runbook
  has the steps for copying to a new cluster.
- A log server answers `Conflict` to an entry that differs from the one that it has under the same number, and the owner stops.
- A leader believes a container's answer only if it claims no order that was never sent, and lacks none that it had accepted. It asks each new owner
  at once, and sends no order of its own before the first answer. If an answer fails the test, and the leader then finds that it still leads, it makes the cluster read-only.
- The leader then drops every caller that is waiting, before any answer that the confirming entry lets go, and decides no more commits. Those callers hear that the outcome is unknown.

The last two matter only when a log has gone back unnoticed. A commit waits for no host, so one that is decided before the container's first
answer is still acknowledged. That is part of [bug 73](73-no-witness.md), which also tells how a leader knows which of the orders in its log may have been sent.

A log that has been truncated since the backup cannot go back. So its first takeover in a read-only cluster finds it again from what the servers hold (`ledger/rediscover.rs`). It lines the ledgers up from the newest
backwards, replays from the last whole snapshot, and writes that to the registry. Such a log loses nothing. The takeover waits until every log server has answered or is declared lost, since the log may have moved to any.

`txn give-up` works in a read-only cluster. The leader sends it to each container outside the queue of orders, which may be out of step. `salvage` says where events were given up, and goes on after them.

## Tests

- `cargo test -p anabranch-cli --test cli operators::salvage::` follows the runbook on real processes, with the controller's log, one container's, or all of them set back.
- `cargo test -p anabranch-sim --test sim log_hazards::out_of_step::`
- `cargo test -p anabranch-log-server --test log-server a_different_entry`

All of them fail without the fix. The scripts that first showed the bug were run again on etcd. Every write, commit and creation was refused,
`node wait` never ended, and a reader got the same events before and after two takeovers and a restart without the flag.

`cargo test -p anabranch-sim --test sim log_hazards::truncated_since_backup::` has truncated logs, with rolls and takeovers since the backup. The tests of `operators salvage::` also give up a piece.

## Cost

A cluster that accepts a stale registry can no longer be used, but only copied. A new leader's first order to each container waits for one round
trip. Each log's owner keeps one more watch on the registry. The registry has a new record, and `Stored` and `Status` changed.
Every takeover reads that record once more, beside its claim. A container's log has a new record for giving up.

## What failed on the way

The first `txn give-up` in a salvage took effect and was then reported as refused, since its repeat found no piece left. The log now keeps its request id.

At first only a new leader asked the containers. A container whose log went back under the same leader was then noticed only at its next order.

## Attempt to break it

An independent review broke the salvage of truncated logs in two ways, and both are fixed. Giving up in a salvage was only read.

- Servers that had been down since the backup still had the log's start. If they answered first, the log was taken for untruncated, and went back for good: 400 of 4,050 events were salvaged.
  That is now believed only when fewer servers are silent than a quorum. So in a read-only cluster, a log's first takeover waits while two log servers are away and not declared lost.
- A takeover that was waiting for a witness when the stale registry was accepted never looked for the log again, and a later stream was lost. It now looks before it opens its ledger.

The last two tests of `truncated_since_backup::` failed in these ways. With the fixes, 24 more runs with one or two such servers lost nothing.

An independent review tried to make a sound cluster read-only, and could not. It froze leaders and hosts under commits, with orders in flight, and woke them after they had been replaced,
with and without their links to the log servers, on 124 seeds. Deposed leaders do hear of orders that they never sent (136 times in the first 20 seeds), and none acted on that. Eight seeds are kept as
`a_leader_that_has_been_deposed_unawares_does_not_make_the_cluster_read_only`. The run on etcd that is described under [bug 7](07-takeover-on-a-stale-registry.md) did not do it either.

In a secure cluster that became read-only while it ran, writes, commits and every call to the controller that changes something were refused, even with every right, and a token that may only read
could salvage a stream: `cargo test -p anabranch-cli --test cli security::read_only::`. Tokens and quotas can still be changed, since they are in the registry.

It found two gaps that lose a commit, which are cases 2 and 3 of [bug 73](73-no-witness.md). Declaring a log server lost after a second disk has failed can also make the cluster
read-only, by reading. The runbook now says so.

A later review broke the repair of `rediscover.rs`, which went on while one server was silent. If the only other server with the newer entries had been declared lost, or had come back with an empty disk,
salvage gave 400 of 4,050 events. Servers that are declared lost or hold nothing of the log now count with the silent ones. So with more servers than copies, a salvage usually waits until every server has answered or is declared lost.
The two tests `a_log_is_salvaged_whole_though_one_server_that_had_it_…` fail without that.

Another review broke that repair. A server whose disk had been put back with the registry held the log's start, and so counted as sound. The controller's log went back for good, and a later stream was lost, though the one silent server had it.
Now only a member of the log's open ledger that has not restarted counts as sound. So after a restore, every log's first takeover waits until every server has answered or is declared lost.
`a_log_is_salvaged_whole_though_one_server_that_had_it_is_on_an_old_disk_and_the_other_starts_last` fails without that. A further review ran it at six more seeds, half of them with takeovers, and nothing was lost.
By reading, a server that joined after the backup is not waited for, since the registry does not know of it. The runbook therefore has every log server start before the other nodes.

A review of the controller found that a leader which had just made the cluster read-only still acknowledged commits that were waiting for its log or for room in a queue. They would never be merged.
The two tests `a_leader_that_has_just_made_the_cluster_read_only_…` showed that in seven of eight runs, with the dropping of callers and the check before a decision turned off.
By reading, a leader that did not itself make the cluster read-only goes on until its watch on the registry tells it, and so does a host.

A later review attacked that repair on 64 seeds, with other delays, callers that also ask for outcomes, and leaders that crash before the registry has their word. That leader acknowledged nothing more.
But **acknowledged commits for sound containers were lost** on 13 seeds. A leader that found that one container had lost orders sent no more orders to any. So what was still queued for the others was never merged, nor what its successor acknowledged before it found the same.
A container that has lost orders says nothing against the controller's log. In that case orders now still go to the containers that are in step, as they do after `--accept-stale-registry`.
`commits_for_a_sound_container_are_salvaged_though_another_has_lost_orders` salvaged none of five commits before. With the repair, none was missing on 128 seeds. No format changed.

Commits that were queued for the container which has gone back are still not merged. Nor is any, if the evidence is against the controller's own log, or a takeover finds a lost ledger.
By reading, a host's word of a lost leader is gone if the leader that heard it crashes before the registry has its record. The containers' orders are then the only evidence.

Another review attacked that last repair, on 16 seeds for each case. No commit was missing from the salvage when the controllers or all nodes restarted before the sound container could be reached, or when each commit went to two sound containers.
It then set back the controller's log as well as a container's, with `--believe-after`. Orders stopped if the evidence against the controller's log came first.
If all hosts had restarted and the container that had lost orders answered first, the registry's record allowed orders, and **later evidence does not change it.**
By reading, containers that are in step then still get what the leader had queued before it made the cluster read-only, as they would have if they had answered sooner. No wrong event was shown, and none was looked for in those runs.
