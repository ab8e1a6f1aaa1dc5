# Bug 94: on a throttled log, cuts and scales still waited for minutes while stages are behind

It breaks P1 of [the promises](../../docs/reference/promises.md), and is what remains of [bug 80](80-stages-that-are-behind.md).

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

While a pull is waiting, it may have half of a throttled log's rate, and writers and transactions share the other half as usual ([throttle](../../crates/container/src/append/throttle.rs)).
A stream's pulls get sixteen times the share of its transactions, or four times that of all streams' transactions together if that is more. A small transaction still goes ahead of both.
A large event that is pulled [no longer waits for room](43-large-event-never-pulled.md#attempt-to-break-it) in a throttled log.

A pull must store its events again, so it takes at least as long as storage needs for them. Each container has a rate of its own, so it takes longer while other containers want theirs too.

## Tests

`cargo test --workspace --test sim workers_behind`

- `a_large_commit_is_pulled_ahead_of_transactions_that_are_not_committed` took 43 s before, and takes 8 s.
- `a_large_commit_is_pulled_within_two_minutes_beside_a_writer_that_wants_all_of_a_slow_log` failed before. It takes 68 s, where storage alone needs 40 s.
- `a_pull_gets_a_good_part_of_a_slow_log_however_many_streams_have_transactions_and_so_does_a_writer` has sixty such streams. It took 264 s with the larger part but a fixed weight, and takes 68 s.

The audit's run that first showed the bug has not been repeated with this fix. Without it, that seed has since shown another cause, bug 110, so it would probably still fail.

## Cost

**While a container has a pull waiting on a throttled log, its writers have first claim on three eighths of the rate, where it was three quarters.** In the last test the writer got 38% of what storage took.
No fix could avoid that: the second test needs a third of storage's bandwidth, and writers left a quarter. A client that commits across scales again and again can keep it so. Large transactions get less meanwhile, too.

## Attempt to break it

An independent review ran the last test with other seeds and 1, 5, 60 and 200 streams of transactions. The pull took 60 to 72 s, and the writer kept over a third of storage's rate.
With three hosts and 20 such streams it took 152 s, since three containers share the storage. So on slow storage a cut can still wait for nearly four times as long as storage alone would need.
