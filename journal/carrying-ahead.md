# Carrying before the seals

*Since replaced: events are now [pulled after the decision](pull-after-decision.md), and nothing is copied before it.*

## The problem

A commit that crossed a scale waited for its shadows to be copied. In `stage-transaction`, where one transaction holds up to
450 MB, commit p99 was 2,796 ms as written and 5,249 ms in a variant of 50 s. In `paused-owner` it was 712 ms. Four causes added up:

- Copying began only at the seal, so a commit just after one waited for all of it.
- It ran once, to that seal's successors. After a second scale, and for whatever came after the seal, the commit did all the work.
- The autoscaler scaled in the middle of a stage's burst, as often as three times within one transaction.
- Every read of 16 KB or more took a whole turn of the host's thread, so shadows of 27 KB moved at a tenth of the speed of 256 KB steps.

The first, second and fourth were found by reading the code, and their shares were not measured apart.

## The options

| option | a commit waits for | why not |
| --- | --- | --- |
| copy faster after the seal | all of it, at best sooner | it grows with the transaction, and terminals pay for the haste |
| answer the commit first, and copy afterwards | nothing | "committed" would no longer mean readable |
| keep successors on their predecessor's host, and copy nothing | nothing | a split would spread no load, and needs an extent for each event |
| duplicate epochs | a few orders | built and measured: [carrying-or-duplicate-epochs](carrying-or-duplicate-epochs.md) |
| **create the successors, copy, and only then seal** | what came in the last 100 ms | |

So a scale is now [two records](one-record-scales.md). Between them commits go to the predecessors as if nothing were planned, and
what had been copied for those is wasted. That is why the newest transactions go first. The seals wait 4 s at most, which leaves a
scale well inside the usual 10 s. A transaction that cannot be copied in that time still makes its commit wait for the rest.

## Carrying less

What is not carried costs nothing, and three small changes avoid most of it.

- **The autoscaler waits for a stage's commit**, for the time to react at most. The first version scaled in the *sample* after the
  commit. By then the next burst was under way, and nearly all of it was copied. It now plans in the same turn as the decision.
- **A transaction sends a scout.** Events that are spread thinly stay in the client until the flush, so it never heard of the scale, and
  every transaction that was open at one was written twice. One append now goes early, and the rest are gathered again by key.
- **A host follows only shadows that have grown.** Looking through all of them ten times a second took 5% of its time.

What is being copied is bounded in bytes, by the size of the next event if that is larger than a step.

## Bursts

A stage's commit makes 10 s of events readable at once, and the next stage wrote them back as fast as it could: 2.5 GB/s to the disk, and
an acknowledgement p99 of 28 to 256 ms in those seconds. Nothing is gained by that, because the worker commits at its tick either
way. So a worker tells the host when its ticks are, and the host spreads a commit over at most 35% of the interval, ending at least a
quarter of it before the tick. Slowing bulk work by feedback from terminals' latency was considered and not built: on a disk that is
always slow it would starve the pipeline, while a deadline cannot add to its latency.

## Results

Single runs on otherwise idle 32-core machines, of a build without link-time optimization. Times are milliseconds. The earlier figures
are those that were recorded at 174fe24, and other changes came in between, so the gain is not this entry's alone.

| as written | passes | ack p99 | commit p99 | stall, s | score |
| --- | --- | --- | --- | --- | --- |
| `stage-transaction`, before | no | 99.7 | 2,796 | 2.80 | 7,103 |
| after | yes | 16.0 | 100 | 0.1 | 9,727 |
| `commit-crash-scale`, before | no | 59.3 | 225 | 1.03 | 6,303 |
| after | **no** | 20.0 | 121 | **3.58** | 5,691 |

`make bench-commit` gave 11.0 ms at the median and 19.0 at p99, on three hosts.

The stall in `commit-crash-scale` is a commit just after the scale from 256 segments to 16, which coincides with the controller's crash. There are
then about 200,000 shadows of 5 KB, the seals had run out of patience, and the busiest host's thread was full. One cause was
bookkeeping: every batch of orders looked through every carried shadow. With that fixed, and a limit on how often shadows are
looked through, a small copy of that scale on a busy machine stalled for 0.4 s instead of 3.3 s. That is one run each, and the
machine was busier in the first. The workload itself was not run again. We took the step for each shadow to be the cost there, and
[were wrong](shared-disk.md).
