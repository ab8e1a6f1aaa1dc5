# The Kafka listener's speed

## The problem

The listener had never been timed. The aims are twice Kafka's score on `pipeline.toml` with a lower p99, Kafka's rate with its own performance tools, and no cost to native clients.
Every figure here is one run of a build without link-time optimisation or a profile. Kafka 4.4 did not sync, and Anabranch did.

## The pipeline

This is `pipeline.toml` cut to 20 s, with commits every 2.5 s and the published clients' settings, on 32 cores with one disk. Every event was verified in each run.

| store | load factor | score | ack p50, p99, ms | commit p99, ms | the machine |
| --- | --- | --- | --- | --- | --- |
| the listener, before the changes below | 0.5 | 6,489 | 31, 151 | 395 | 20 cores of a busy one, files in memory |
| the listener, after them | 1 | 8,267 | 92, **290** | **726** | its cores waited 194 s for real ones |
| Kafka | 1 | 3,651 | 22, 58 | 136 | the same one, next. They waited 72 s |

So the score is 2.3 times Kafka's, and **the latency is five times as long.** The listener had 6 s of warm-up, and Kafka 15.

## What was changed

The first profile had two thirds of a host's CPU in the listener's thread. The changes were made together, and the two runs had different machines and loads, so no gain is known by itself.

| change | why | in the second profile |
| --- | --- | --- |
| The cache keeps each batch's offsets, and a running count of bytes | A fetch searched by looking into batches, and summed their sizes at each wake-up. `Batch::end_offset` alone was 2.3% of the hosts' CPU. | The search is 0.6%. |
| A timer is made only for work that has to wait, and a request is decoded once | A Produce request made seven timers, and was decoded twice. Reading the clock was 1.8%. | It is 0.7%. |
| The thread [naps](../crates/platform/src/nap.rs) when it is busy, as a host's do | It was woken for each request. A producer with a full window of small requests turns naps off, since round trips set its rate. | Switching tasks fell from 1.6% to under 0.2%. |
| A scan that has filled a fetch is kept, and reads ahead | Each fetch from the store began a subscription, and threw away up to a window of it. | The pipeline has no scans. |

## What stands in the way

At full load each listener's one thread is 70% busy, and has 59% of its host's CPU. A third of that is the kernel, and a sixth is copying. No other function has over 1.2%.
That thread serves about 10,000 small requests a second, and also counts, caches and sends each commit's megabytes.

The cause of the latency is that the two share a queue. A commit makes every partition's task ready with up to 1 MB. The runtime looks at its sockets only after 61 tasks, and a small batch passes through about seven tasks on its way.
The bulk also shares one connection to the host with the small appends. These are the next steps, in order:

1. Have large steps [take turns](#taking-turns), which has since been done.
2. Put partitions and data connections on [shards](shards.md), each with its own connection to the host. The coordinators must stay on one thread, since they rely on nothing coming between two steps without an `await`.
3. A fetched byte is copied three times in the listener: into the cache, into one buffer for its partition, and into the reply. One would do.

Reading sockets once a beat, as hosts do for native writers, was not built. It would gather 100 requests where a nap gathers 5, but would need to know the host's beat, and would add about 2 ms.

## Taking turns

[A patch](../crates/kafka/src/bulk.rs), which is now in the listener, lets one count, fetch or Produce request of 128 KiB or more go on at a time, and yields to all small work first. It also cuts a partition's window from 1 MiB to 256 KiB. The two were not measured apart.
These ran in this order at load factor 1, on a quiet 32-core machine with files in memory, where a sync costs nothing. Every event was verified.

| store | score | ack p50, p99, ms | commit p99, ms | read p99, ms |
| --- | --- | --- | --- | --- |
| 6dc7f3f2 | 8,696 | 18, 139 | 233 | 142 |
| with the patch | 8,784 | 16, 36 | 106 | 56 |
| Kafka | 3,211 | 11, 29 | 70 | 35 |
| with the patch | 9,067 | 16, 34 | 93 | 49 |

The p99 is still a fifth above Kafka's. The medians differ by as much, which is half the beat of 10 ms. A terminal has one request in flight, so it cannot send while that waits for the beat, and the listener calls a request urgent only when five are unanswered.
So a container now writes on the half beat for chained appends outside transactions. The score has room to pay for it.

### On a machine that is short of CPU

The patch held no turn while it waited for anything, so it could not deadlock. But it starved readers. Small requests never let up on a saturated thread, and a fetch waited behind every partition's step.
A fetch then filled its 8 MiB from the cache, and [left no room for a partition that had fallen out of it](bugs/2463-fetch-starves-a-partition.md). Now a step waits at most 30 ms for its turn, and a scan keeps its share. These two and the half beat were not measured apart.

These ran in this order on 20 cores of a machine with a load average of 110 to 230, so only their large differences mean anything. Every event was verified.

| build | score | ack p50, p99, ms | commit p99, ms | read p99, ms |
| --- | --- | --- | --- | --- |
| the patch | 9,882 | 605, 1,963 | 4,746 | **15,862** |
| the patch, with `--gather 5ms` | 9,813 | 456, 1,089 | 4,654 | **14,655** |
| 1e2d5d67, without it | 10,639 | 302, 710 | 3,577 | 703 |
| 7a29d2e1, half an hour later | 10,225 | 200, 605 | 1,785 | 623 |
| 1e2d5d67 | 11,460 | 202, 567 | 2,375 | 561 |
| the patch | 10,985 | 228, 644 | 2,432 | **10,556** |

Two other rules were considered, and not built. One turns the line off while the thread has had no rest, but a thread that naps seldom counts as resting. The other gives fetches a line of their own, which leaves each partition's small window as the limit.

## Kafka's tools

`scripts/bench-kafka-tools` runs them with their default settings. These are thousands of records of 1 KB a second, produced and consumed.

| store | 1 partition | 64 partitions | the machine |
| --- | --- | --- | --- |
| the listener, before the changes | 22, 140 | 78, 152 | 20 cores of a busy one, on its disk, with 300,000 records |
| Kafka | 10, 145 | 65, 155 | the same, next |
| the listener, before the changes | 34, 150 | 104, 219 | the same with files in memory, and 400,000 records |
| Kafka | 16, 184 | 75, 192 | the same, next |
| the listener, after them | 53, 333 | 179, 376 | a quiet one with files in memory, and a million records |
| Kafka | 19, 386 | 145, 460 | a quiet one with files in memory, and 600,000 records |
| the listener, with the patch | 59, 313 | 188, 416 | the same, next |

Producers are faster than with Kafka, and consumers 10 to 19% slower. Kafka sends files without copying them. In a profile of a consumer of one partition, the listener's thread took about 0.95 ms for each megabyte, and the gap to Kafka is 0.4 to 0.6 ms. Copying within the process was 30% of that thread's time, so sending the stored bytes without any copy would close only about half of the gap. The rest needs the next fetch to be read and checked ahead. Neither was built.
No run had both a quiet machine and a disk: the one attempt was lost to a time limit.

## Native clients

With a listener in each host and no Kafka client, the three listeners' threads took 8 ms of the hosts' 28 s of CPU, in 24 s of the native pipeline. The scores with and without were not compared. The host also gives up an eighth of its memory.
