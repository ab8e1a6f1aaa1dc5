# Workloads that nobody had tried

The eight workloads in [workloads/](../workloads) leave many keys and faults unused, so the store could have been fitted to them
without anyone meaning to. About 25 short, hostile ones were written and run. The ten that said most are in
[workloads/variants/](../workloads/variants). **No run broke a promise.**

Unless stated, figures are single runs on a machine with a load average of 30 to 90, with data in memory. They show what is
structural, and say nothing of a p99 near 20 ms.

## What was found and changed

| workload | found | before | after |
| --- | --- | --- | --- |
| `cold-backlog` | every reader of every segment went through the log by itself | 3,935 MB of 700; appends stalled for 28 s | 704 MB; no stall over 0.5 s |
| the same in 300 MB | and tiering waited in line with them | 7,731 MB; never drained | 525 MB; drained |
| `log-faults` | a log server that had been slow was left out for 16 s, so a pause of another stalled every log | stall of 1.29 s | 0.08 s |
| `hot-keys` | autoscaling knew nothing of `react_s`, and split where a hot key had once been | 58 segments after the load had fallen to 5 segments' worth | 10, then 7 |
| `stage-transaction` at a fifth of its load | a worker wrote a whole burst by the map of its last transaction | stream 3 went from 256 segments to 16 and back at the peak | no stream turned round before the load did |
| `catch-up` | a tail reader with 16 KB to read waited behind all that were catching up | read p99 up to 175 ms | not measured apart |
| `bursts` | the benchmark's own terminals had threads for the mean rate only | 62% of events offered late | not measured apart |
| `writer-churn` in 200 MB | a host would not start with under 200 MB | refused | its least is 100 MB |

### A backlog that is in no cache

Each entry of a log holds a little of every segment. A reader that missed the cache read 2 MB to get its kilobyte, and kept all
2 MB alive until its delivery was complete. Hundreds of such readers and tiering took turns at one lock, so tiering, which would have
ended the backlog, got one read in hundreds. The published `slow-storage` never showed it: it has 16 segments, and its catch-up
reader starts after the backlog has gone.

| option | |
| --- | --- |
| read only the wanted bytes from the log servers | needs a new call, many small reads of the disk, and gives up the entry's checksum |
| make readers wait until the backlog is tiered | they would get nothing while storage is down |
| **read the lowest wanted entry first, for all who want it** | readers fall into step with each other and with tiering |

In the simulator, 96 segments in 150 entries now take 147 reads, where they took 585. A read that has to wait copies its bytes out.

That was not enough. Tiering still hardly moved for 12 s, because it also took its turns on the host's thread in line with every
reader. With turns of its own the backlog stopped growing. Last, objects and log windows were of a fixed size, about 100 MB for each
container, and now shrink with `--memory`.

### Autoscaling

One window of 10 s served all streams, and nothing was merged until two had passed. So no fall could be followed in under 20 s, and a
stream that began with too many segments would miss even a `react_s` of 15. We thought of having the autoscaler learn how bursty a stream
is, but a fall looks just like the gap between two bursts. Each stream now says how soon it must react. It is also held to three times the
segments that it needs, and times of throttling are not sampled, since they look like a fall. [autoscaling](autoscaling.md) has the rest.

### Retention

This came from reading, not from a run. With a `retention_s` near `commit_ms`, a stage that aborted twice would have found its input gone, and
never drained. The format allows events to stay 60 s longer, so truncation now waits 30 s for a group that is behind.

## What held

Loss of a quorum of log servers, of two owners, and of all three controllers. A power cut just after a wipe, with storage stopped. Aborts
and abandonments of a third of all transactions, with a timeout of 3 s. Paused and crashed workers in every mode. No stages, one segment and
one writer. Five stages through nine scales in 17 s. A log budget of 400 MB for 60 MB/s. An idle cluster of three hosts takes 0.04 cores.

A script also drew 66 light workloads of 18 s from all the keys, each with up to five faults that could overlap. All drained, and verified
every event. Three missed the bounds of autoscaling, each with a fault before `react_s` had passed.

## What is left

- On an idle machine [nine of the ten pass](past-performance.md#other-shapes), and `bursts` misses in some runs.
- A stage that commits every 200 ms behind one that commits every 10 s took up to 1 s to commit. A worker that is behind may have 38 MB
  to flush. Cutting that to about 5 MB near the tick gave 804 against 1,026 ms in one pair of runs, and 1,257 against 1,020 in another, so it was not kept.
- `--memory` is still not a hard limit. `cold-backlog` in 400 MB takes 457 MB, probably for the deliveries that hundreds of readers are filling.
- In that workload, tail readers that lose the cache in the takeover fall 20 s behind.
- A host that freezes, and the controller 0.9 s later, stall appends for 2.85 s. Each has its own second of patience.
- A log budget of 60 MB is too small for events of 1 MiB at 14 MB/s: appends wait about a second for each truncation.
- A container goes home 5 s after its host is back, which is usually after the grace window. That costs 50 to 350 ms on this machine.
