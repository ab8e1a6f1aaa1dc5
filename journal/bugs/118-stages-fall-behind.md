# Bug 118: stages fall behind in a storm with only three containers

**Open. A test shows one suspected cause, but not the storm itself.** It breaks P1 of [the promises](../../docs/promises.md), and loses nothing.

## How it showed

An independent check ran `anabranch-audit run --seed 3310013 --faults 18` at 0c49602, in a release build, with a third of its cores idle for most of the run. That was before the fix of [bug 110](110-large-snapshots.md).
Every client went on after every fault. But two minutes after the writers had stopped, the stages had finished 426,911 of 650,767 events, which broke `Progress`. They then caught up, and every lane was right.

The same seed passed once at b54fe3d, which has that fix, with 24 faults and 2,275,109 events. A seed does not fix a real cluster's timing, so one pass does not close this bug.

## Cause

Not known. The log was throttled in 98% of the audit's looks. It may be bug 110, though the large writer's wait did not grow as it does there.

It may also be that a later fix has made small logs slower. A cluster of the same shape passed a storm of 35 faults at 8387e64 (seed 3310003), where clients made progress 9 s after a healing at the median, and here after 24 s.
On seed 7051 that took 8 to 27 s in the first minutes at 8387e64, and 22 to 94 s at b54fe3d, with other faults. These are single runs on a shared machine.
To try first: the write to the registry that each object has needed since the fix of [bug 11](11-old-copy-of-storage.md), and the share that pulls have had since that of [bug 94](94-cuts-behind-pulls.md).

## What was measured

In the simulator, with one container and no faults, writers put 102 MB into so many streams, each with one event of 16 KB in flight.
Each case ran as it is, and with a temporary change that lets an object count without waiting for the manifest. Times are simulated, for seed 0 unless there are three (0, 1, 2).

| budget | streams | as it is | without the wait |
| --- | --- | --- | --- |
| 24 MB | 1 | 16.6 s | 16.8 s |
| 24 MB | 8 | 16.2 s | 17.7 s |
| 24 MB | 32 | 14.8, 15.8, 16.7 s | 10.4, 11.1, 12.5 s |
| 24 MB | 100 | 18.4 s | 11.3 s |
| 8 MB | 32 | 47.2 s | 27.4 s |
| 1,000 MB, never throttled | 32 | 3.6 s | 3.7 s |

**So the fix of bug 11 costs a small throttled log 25 to 42% of its throughput if 32 or more streams are busy,** and nothing that shows with 8.
The pause between two writes of the manifest is a small part of that: without only the pause, 14.8 s became 14.0 s.

This load has no stages, pulls or faults. So it does not show that the wait is what failed the storm, and it says nothing of bug 94's share for pulls.

## Test

`waiting_for_the_manifest_does_not_slow_a_small_log_that_many_streams_share`, in `cargo test --workspace --test pipeline`, is expected to fail.
It is the case with 8 MB, and allows 35 s, a limit chosen to lie between the two measurements. Removing the wait is no fix, since bug 11 needs it.
