# Bug 118: stages fall behind in a storm with only three containers

Two causes are fixed. It broke P1 of [the promises](../../docs/reference/promises.md), and lost nothing.

## How it showed

An independent check ran `anabranch-audit run --seed 3310013 --faults 18` at 0c49602, in a release build, with a third of its cores idle for most of the run. That was before the fix of [bug 110](110-large-snapshots.md).
Every client went on after every fault. But two minutes after the writers had stopped, the stages had finished 426,911 of 650,767 events, which broke `Progress`. They then caught up, and every lane was right.

The same seed passed once at b54fe3d, which has that fix, with 24 faults and 2,275,109 events. A seed does not fix a real cluster's timing, so one pass does not close this bug.

## Cause

A small log could take little, though storage kept up. In a later run of that seed, a log server had 12 to 16 MB in use while all the containers had 2 to 6 MB left to tier.
So room came free seconds late, and the log was throttled in 94 to 98% of the audit's looks. Stages write more than their writers do, and get the smaller share of a throttled log, so they fell behind.

1. When a server asked for a truncation, only the stream with the log's very oldest entry was tiered early. The next waited until that object had been put, listed in the manifest and recorded. So the wait for the manifest was paid once for each stream, in series.
2. An owner heard what its servers wanted truncated only once a second, or just after a truncation. They ask for their older half, so a log could take about half of its room in a second at best.

These were the first guesses.

It may also be that a later fix has made small logs slower. A cluster of the same shape passed a storm of 35 faults at 8387e64 (seed 3310003), where clients made progress 9 s after a healing at the median, and here after 24 s.
On seed 7051 that took 8 to 27 s in the first minutes at 8387e64, and 22 to 94 s at b54fe3d, with other faults. These are single runs on a shared machine.
To try first: the write to the registry that each object has needed since the fix of [bug 11](11-old-copy-of-storage.md), and the share that pulls have had since that of [bug 94](94-cuts-behind-pulls.md).

## What was measured before the fix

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

## Fix

1. All the streams that hold the log back are tiered together, oldest first ([tiering](../../crates/container/src/tiering/mod.rs)). Their objects then share writes of the manifest, and each still waits for one.
2. While servers that are over half full keep asking for more to be truncated, an owner asks them ten times a second ([upkeep](../../crates/ledger/src/maintenance.rs)). That ends 3 s after their last new request, so a log that stays full is asked no more often than before.

| in the simulator | before | with the first | with both |
| --- | --- | --- | --- |
| the case with 8 MB above | 47.2 s | 29.6 s | 10.8 s |
| what [bug 110](110-large-snapshots.md)'s load writes with small snapshots, on four to six seeds | | 9 to 13 MB/s | 19 to 27 MB/s |
| the same, with snapshots of a fifth of the budget | | 5.5 to 5.9 MB/s | 14 to 20 MB/s |

## What failed on the way

An owner at first asked again whenever it saw the room shrink by a 32nd. But a log that writes little does not see that, nor does any while the room stays at nothing. So large snapshots still allowed only 7 MB/s.

## On real processes

These had that first form of the second fix.

- The audit's seed ran once with and once without the fixes, with `--faults 3 --failover-faults 0`, in a development build, without Python and on a busy machine. The log was throttled in 26 of 66 looks, against 98 of 102.
  Every client had made progress after 4.1 and 6.4 s, against 10.5 and 14.4 s. An independent check later ran its whole storm with the fixes, which passed. It had passed twice without the fixes, so a pass would show little.
- An independent check ran bug 110's seed, 7051. Without the fixes, the wait for progress grew from 6 to 120 s in 54 faults. With them it stayed between 4 and 12 s, and the stages kept up.
  **That run still failed after 57 faults,** for another reason: the controller had no more `transaction-bytes`.

## Tests

In `cargo test --workspace --test sim little_room`:

- `waiting_for_the_manifest_does_not_slow_a_small_log_that_many_streams_share` was expected to fail. It has the same load and limit.
- `a_small_log_is_truncated_as_fast_as_it_fills` allows the same load 15 s, which the first fix alone misses.

Bug 110's test compared two rates, of which this fix raises one far more. So it [was replaced](../changed-tests.md#bugs-113-117-and-118).

## Cost

While a log is over half full it makes more and smaller objects, 1,015 in place of 896 in the test. While it is also being truncated, its owner makes ten surveys a second, where it made one.

## What was left alone

- The manifest's write does not overlap the put. A manifest that named an object which was never put would stop every container's tiering once its owner was lost.
  Without the pause between two writes of the manifest, the test took just as long.
- [Bug 94](94-cuts-behind-pulls.md)'s share for pulls was only read. It applies while a log is throttled, and a stage's output cannot be read until it has been pulled, so giving pulls less would not help stages.
  Its 152 s with three hosts is on storage that is itself the limit, which the containers share evenly. That was not run again.

## Attempt to break it

An independent review read both changes, and ran bug 110's load on six seeds at two commits. Every backlog was written in under 9 s. It ran no fault aimed at this fix.
