# The misses were the disk's queue

## The problem

`commit-crash-scale` missed its limits, and stalled for 2 to 4.4 s. Four of the ten [other workloads](other-workloads.md) missed too.

**The wrong guess was the host's thread.** It was nearly full after a takeover, and the plan was to carry many shadows in a step, or to add threads.
But the p99 was 70 ms in seconds when the thread was 37% busy, and no task in the profile ran for long. One run with the data in memory settled it.
All figures here are single runs on 22 cores, with builds running on ten others.

| at e1de877 | ack p99 ms | commit p99 ms | stall, s |
| --- | --- | --- | --- |
| on the disk, two runs | 76, 64 | 262, 681 | 2.8, 2.1 |
| in memory | 14 | 72 | 0.7 |

Eight log servers and the file store shared one disk, which takes 1.37 GB/s. The workload wrote 0.73 on average, and twice that during a scale. Whatever else is in
the disk's queue, a sync waits behind it. So the cures are fewer bytes, and no bursts of them.

## What was changed, in order

| | log bytes a byte | ack p99 ms | commit p99 ms | stall, s |
| --- | --- | --- | --- | --- |
| as it was | 13.4 | 76, 64 | 262, 681 | 2.8, 2.1 |
| thin transactions [bypass the log](bypassing-the-log.md#thin-transactions); seals do not wait for a small carry | 7.4 | 20.4 | 76 | 0.4 |
| the file store has three reads and two writes at the disk, at most | 7.3 | 20.8 | 146 | 0.9 |
| uploads are out of step, and a small carry goes at 4 MB/s | 7.5 | 15.6 | 69 | 0.7 |

- **A small carry.** Hosts copied every shadow that appeared between a scale's plan and its seals, though most committed milliseconds later, to the predecessors. That doubled
  the writes, and they never caught up. Now the seals go at once if under 8 MB is left. The first version went by size alone, and two fault tests failed: with slow long-term
  storage, commits then waited for it. So it must also be in the cache.
- **Reads.** Readers that catch up had 96 blocks at the disk. That did not matter here, but in `catch-up` the worst such second's p99 fell to 16 ms, from 72 and 41.
- **Uploads in step.** Hosts with equal loads fill their objects together: eight uploads of 16 MB are 100 ms of the disk. Each object now comes up to 40% early, at random.
  In the first 24 s of the workload, the events that took over 20 ms went from 10,900 to 1,400 and 5,200, together with the easy pace.

## Tried, or seen and left

- **Waking the readers of a shared segment together,** so that each would find the events' headers in the processor's cache: 13.4% of a core against 14.7%, so it was dropped.
  Bursts are spread at random, which probably puts them out of step again. With 17 workers on a segment, filtering is a tenth of a host's time. One index for all of them is the next thing to try.
- **Idle connections' buffers.** Each worker's connection kept up to 512 KB. Giving them back took a host from about 980 MB to 850, where more was expected. Only 360 MB of
  that is in use, mostly cached blocks. The rest is the allocator's, and [headroom](fresh-memory.md).
- All hosts take their first snapshot at about 7 s, and that second's p99 is 17 to 42 ms. A container that goes home stops for 150 to 400 ms. Neither makes many events late.
