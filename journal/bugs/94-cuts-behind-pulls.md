# Bug 94: on a throttled log, cuts and scales still wait for minutes while stages are behind

It breaks P1 of [the promises](../../docs/promises.md), and is what remains of [bug 80](80-stages-that-are-behind.md). It is open.

## How it showed

An independent check ran `anabranch-audit run --seed 7051 --faults 104 --failover-faults 0` with Python's clients, at e3ab0d9, which has the fix of bug 80.
The cluster was secure, with three hosts of two containers each and a budget of 24 MB. It was not short of CPU: at the median a write took 10 ms, and a commit 30 ms.

The stages fell further and further behind, and the longest wait for a cut grew from 15 s in the fourth minute to 45 s in the thirteenth. After 15 minutes and 47 faults, two hosts were killed for 0.4 s. Then, with every fault healed and the log throttled throughout:

- Two cuts waited 262 and 185 s, and ended only when the load stopped. That broke the audit's rule `Progress`.
- A scale of a stage's output took 156 s.
- `node wait` did not return in 120 s. It named the containers that had commits to merge, and in its last lines container 4 was always among them.
- Plain writes went on at over 2,000 a second, and commits at 5 to 8 a second.
- Two minutes after the writers had stopped, the stages had finished 757,194 of 1,367,814 events. Nothing was lost, repeated or reordered.

The seed 910021 with `--faults 14` shows less of the same at that commit, and passes: a commit of about 7 MB took 63 s, and a scale of its stream took 47 s and ended 23 ms after it.

## Cause

The nodes counted `cut_awaited_pulls` and `seal_awaited_pulls`, and logged no failure of a pull.
A guess is that pulls get too small a share of a throttled log: each holder has one lane, beside a lane for every participant that is writing, and commits that need more pulls are admitted until a container has 1 GiB to merge.
So committed events can arrive faster than they are pulled, and a cut waits for all that came before it.

A simulation confirms a part of that. A stream's pulls had the same share as any one stream's transactions, so beside six such streams 7 MB took 43 s, where storage could take it in 7 s.
Whether that is all that happened in the audit's run is not known, since it has not been run again.

## Fix

In part. A stream's pulls now get sixteen times the share of its transactions, since they finish what has been committed. A small transaction still goes ahead of both.
A large event that is pulled [no longer waits for room](43-large-event-never-pulled.md#attempt-to-break-it) in a throttled log.

**What is left.** Writers keep three quarters of a throttled log's rate, and each container has a rate of its own. So a pull may get a quarter of one container's part, however much is waiting for it.
Letting pulls take from the writers' part would break what is promised to them, and has not been tried.

## Tests

`cargo test --workspace --test containers workers_behind::a_large`

- `a_large_commit_is_pulled_ahead_of_transactions_that_are_not_committed` took 43 s before, and takes 8 s. With three hosts and a writer that sends all it can, a like run went from 96 s to 43 s.
- `a_large_commit_is_pulled_within_two_minutes_beside_a_writer_that_wants_all_of_a_slow_log` is expected to fail.

## Cost

On a throttled log, large transactions get less while anything is being pulled.

## Attempt to break it

None yet.
