# Bug 142: with a slow registry and a small log, stages redo most of their work

This is fixed. It broke P1 of [the promises](../../docs/reference/promises.md) as the audit judges it, which allows stages two minutes to catch up. It lost nothing.

## How it showed

An independent check ran `anabranch-audit scenarios slow-registry --security on --seed 44183`, in a release build with the fixes of bugs 118 and 132, and with a third of its cores idle. Budgets are 24 MB there, and etcd answers 400 ms late throughout.
Every client went on, though a worker that is killed every few seconds took 107 s to commit. Two minutes after the writers had stopped, the stages had finished 139,321 of 186,201 events. Every lane was right as far as it went.

| in 20 s | the writers gave the first stage | that stage wrote | of which readers first saw |
| --- | --- | --- | --- |
| under load | 22,000 to 25,000 | 42,000 to 68,000 | 500 to 11,000 |
| in the next 100 s | none | 55,000 to 74,000 | 17,000 to 28,000 |

The scenario passed at 8387e64 with security, and without it once with the first fixes of bug 118.

## In the simulator

Six stages of three workers each copy a backlog of 600 events of 50 KB, so 3,600 copies are wanted. There are three hosts, budgets of 24 MB, and no other load.
As in the audit, a *hasty* worker has a deadline for writes of 50 to 1,500 ms, a *mortal* one is killed every few seconds, and a *patient* one has neither trouble. Times are simulated.

| the registry | each stage's workers | written | committed and read | time |
| --- | --- | --- | --- | --- |
| prompt | one of each | 4,458 | 3,600 | 8.4 s |
| 400 ms late | three patient | 3,600 | 3,600 | 58 s |
| 400 ms late | one of each | 17,163 | 2,571 | stopped at 120 s |

The figures below come from an instrumented form of that load, at 6035de7d, on seeds 0, 1 and 2. Left to run, its last case ended after 148, 167 and 159 s.

## Cause

1. The slow registry holds the log to about 3 MB/s, where it took over 20. By reading, room comes free only after two writes to the registry in series, one of the manifest and one of the truncation. Their parts were not measured.
2. Eighteen workers share that, and what one sends at once then takes longer to store than its deadline or its life. On seed 0, in 120 s:

| workers | written | committed | transactions lost |
| --- | --- | --- | --- |
| patient | 1,153 | 1,153 | none |
| hasty | 9,781 | 1,020 | 554, all to the deadline for writes |
| mortal | 4,291 | 679 | at most 242, which is how often they were killed |

That is about 15 events, or 750 KB, for each loss. By reading, a worker reads at least 512 KiB before its first flush (`worker/trial.rs`), and one that starts again has forgotten that it should read less (`worker/read_budget.rs`).

The audit's own run was not measured for each kind of worker. It has three stages, mostly smaller events, and scales, so it may have further causes.

**The fixes of bugs [118](118-stages-fall-behind.md) and [132](132-outcomes-fill-the-controller.md) did not cause what the simulator shows.** No run below caught up in 120 s.

| | committed and read, of 3,600 |
| --- | --- |
| with both fixes | 2,822, 2,540, 2,624 |
| with both changes of 118's switched off | 2,177, 2,711, 2,704 |
| with 132's reverted | 2,520, 2,717, 2,710 |
| without either, on seed 0 | 2,408 |

## Fix

Three mechanisms limited what a worker read: a trial for new or throttled workers, a flush whenever a transaction doubled, and a budget after failures. They are now [one window](../../crates/client/src/worker/slow_start.rs).
It begins at 128 KiB for each second between commits, from 32 KiB to 1 MiB. Under throttling it is what the store takes in a second, in the interval between commits, or in half the deadline for writes, whichever is least.
One quick flush no longer ends the caution, since the window at most doubles. A batch never goes beyond it.

| seed 0, one worker of each kind | written | committed and read | time |
| --- | --- | --- | --- |
| a prompt registry, before | 4,458 | 3,600 | 8.4 s |
| and after | 3,932 | 3,600 | 7.4 s |
| 400 ms late, before | 17,163 | 2,571 | stopped at 120 s |
| and after | 6,722 | 3,600 | 90 s |

Patient workers alone take 56 s. The waste that is left was not traced; some of these workers have a deadline of 50 ms or a life of 200 ms.

A first window of 32 KiB for every worker was considered and not built. By arithmetic, 3,000 workers on 60 hosts would then make over a million more calls in their first transactions.
Shrinking the window whenever a flush is slow was not built either: a store whose every flush takes over a second would then get 32 KiB at a time.

## Tests

In `cargo test --workspace --test sim slow_registry`, one for each row of the first table in the simulator. Each also bounds the work that is done again.

## What failed on the way

A smaller least portion was tried, in the build without 132's fix. With 128 KiB, seed 0 still missed the two minutes. With 32 KiB the three seeds took 91 to 100 s, but 71 to 76% of what was written was still never committed.
So it would pass the test and leave the waste, and it was not kept. Its cost to a healthy or distant store was not measured.

A larger `--budget` should avoid the throttle, but that was not run.
