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

Not established. The nodes counted `cut_awaited_pulls` and `seal_awaited_pulls`, and logged no failure of a pull.
A guess is that pulls get too small a share of a throttled log: each holder has one lane, beside a lane for every participant that is writing, and commits that need more pulls are admitted until a container has 1 GiB to merge.
So committed events can arrive faster than they are pulled, and a cut waits for all that came before it.

## Fix

None yet.

## Tests

None yet, but for the run above, which takes 20 minutes. The tests of bug 80 in `containers workers_behind` are the place to start, with a stream that is scaled again and again for some minutes.

## Attempt to break it

None yet.
