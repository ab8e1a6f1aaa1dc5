# The figures of release 0.2.0

These pages of the manual are kept as they stood at 441d3de7, so "today" and "this release" mean 0.2.0, unless a section links to a later entry. [Performance](../docs/reference/performance.md) has the current figures.

The *score* is the number of events that were verified at the far end of a pipeline, for each CPU second of the servers. *Ack* is the time until a write is acknowledged, and a *stall* is the longest wait in a run.
Times are milliseconds unless stated, and misses are bold. No run lost, repeated or reordered an event.

Unless stated, an otherwise idle virtual machine with 32 cores, 125 GB of memory and one virtual disk ran all the servers and clients. Several such machines were used, on hardware with other tenants, so compare only runs that were made in turn.
**A figure marked *old* is from release 0.1.0 or before, and has not been measured on today's code.** The others are from builds made during the work on this release, not always the last.

```sh
make build-guided tools
target/release/anabranch-bench run workloads/pipeline.toml --tls --registry etcd
```

[benchmark.md](../testing/bench/README.md) explains the report, and [workloads.md](../testing/bench/workloads.md) the workloads.

## The targets

| target | result |
| --- | --- |
| `pipeline.toml` meets its latency limits, with TLS and etcd | **missed** in two runs of three, both on a disturbed machine, and in the run beside Kafka |
| it scores 2.5 times as much as release 0.1.0, and `ten-hosts.toml` 3 times | **missed**. [The journal](flat-profile.md) says why |
| clients use half the CPU of release 0.1.0 | **missed** |
| `pipeline.toml` passes at four times its load | **missed** |
| under overload, a pipeline delivers 90% of its best rate | **missed** |
| three stages in 50 ms at p99 | **missed**, narrowly |
| with commits every 100 ms, half the score and 350 ms end to end | the score held, and the latency was **missed** |
| `balances.toml` passes, at 70% of its score without state | [the score held, and the latency was **missed**](../docs/guides/state.md) |
| 30,000 commits a second, each to 30 segments | **missed** |
| every fault workload meets its limits | **missed** by `zone-loss` and `fast-failover`. Six others passed |
| tiering to S3, and reading from it | held |
| 10 times the score of Kafka without fsync or TLS | **missed** |
| Python writes as fast as Kafka's client (old) | **missed** by 9%, where Kafka does not sync |
| peak memory grows by 20% at most with history (old) | **missed**: 22% |
| the full job passes on 80 machines, three times running | [**missed**](../docs/reference/scale.md): twice running |

## The pipeline

In `pipeline.toml`, 40,000 events of 1 KB a second pass through three exactly-once stages that commit every 10 s. `ten-hosts.toml` spreads a similar load over ten hosts, and `instant.toml` commits every 10 ms.
Each ran three times with TLS and etcd, in turn with release 0.1.0. Other tenants disturbed the machine in the first two rounds, and the third was quiet.

| | `pipeline` | `ten-hosts` | `instant` |
| --- | --- | --- | --- |
| score, by round | 19,962; 19,628; 22,545 | 7,915; 10,016; 10,936 | 4,320; 4,109; 4,015 |
| that of 0.1.0 | 15,570; 12,854; 15,604 | 5,949; 4,172; 6,156 | 5,585; 5,707; 6,055 |
| ratio of the medians | **1.28** | **1.68** | 0.72 |
| ratio in the quiet round | **1.44** | **1.78** | 0.66 |
| clients' median CPU, over that of 0.1.0 | **0.81** | **0.71** | 1.47 |
| ack p99, by round | **66**; **37**; 14.9 | **61**; **57**; 13.3 | **33**; 4.9; 4.9 |
| that of 0.1.0 | 14.6; **46**; 15.0 | 13.7; **1,420**; 13.9 | **21**; **14**; **9.6** |
| quiet round: ack p50, and that of 0.1.0 | 8.1; 8.6 | 7.7; 7.1 | 2.2; 5.3 |
| quiet round: commit p99, and that of 0.1.0 | 10.6; 34.1 | 19.4; 20.5 | **11.9**; **18.7** |
| quiet round: end to end p99, and that of 0.1.0 | 28.1 s; 26.4 s | 29.4 s; 26.5 s | **53**; **181** |

In the pipeline, a host and its log server peaked at 959 to 1,095 MB of the 4,000 allowed, and the logs took 3.6 bytes for each byte written.
[state.md](../docs/guides/state.md) says what keyed state adds. In old runs, TLS cost about a quarter of the score.

## Beside Kafka

These are single runs of `pipeline.toml`, in turn on one machine. Kafka 4.4.0 had neither TLS nor fsync. [comparisons.md](../testing/bench/README.md) has the commands and Kafka's settings.

| | score | Anabranch's over it | ack p50 | ack p99 |
| --- | --- | --- | --- | --- |
| Anabranch, with TLS, etcd and fsync | 24,236 | | 8.5 | **119** |
| Kafka, set for latency | 3,523 | 6.9 | 16.6 | **1,101** |
| Kafka, set for its score | 6,383 | 3.8 | 96.6 | **595** |

Every run on that machine slowed after about 40 s, probably for its disk, so the p99s say little. The following are old, and without TLS. Each is three runs in turn, and Kafka did not sync unless stated.

| | Anabranch | Kafka |
| --- | --- | --- |
| the highest load factor that passed, in two runs of three | 2 | 0.5. With fsync, none |
| plain writes: score | 144,000 to 155,000 | 83,000 to 90,000 |
| plain writes: events a second | 560,000 to 651,000 | 658,000 to 1,003,000 |
| one Python process, `make bench-python`: events a second | 419,000 to 488,000 | 505,000 to 586,000. With fsync, 179,000 to 206,000 |

A program that [only moves the bytes](../testing/bench/README.md#the-floor) scored about 71,000.
Kafka's score depends on the machine: where it fell behind, its batches grew, and it scored 4,000 to 4,300, and once 8,010.

## The highest load

These are [single runs](shards.md#the-second-version) of the pipeline for 18 s, with commits every 3 s, on a virtual machine of 32 AMD EPYC cores. They have TLS and etcd, a plain build, and files in memory.

| hosts | events a second | ack p99, ms | commit p99, ms |
| --- | --- | --- | --- |
| three | 120,000 | 16 | 49 |
| one, on eight cores | 100,000 | **44** | **1,673** |
| one, on eight cores | 150,000 | **37** | **2,734** |

The pipeline has not passed at `--load-factor 4`. `make bench-ceiling` finds the highest rate at which one host meets the limits.

`make bench-overload` offers servers on two cores 2, 4 and 10 times what they can carry. In two sets of single runs on a busy machine, no log changed hands, and the worst overload delivered **74%** and **60%** of its set's best rate.

## Choosing a commit interval

A shorter `commit_every` gives results sooner, and costs the servers more. All of these ran with `--tls --registry etcd`.
The first row has the medians of the three runs of `instant.toml`, whose worst took **768** end to end. The next two are single runs of the same job for 16 s, on an earlier build without link-time optimisation.
The last is three runs on the machine that slowed, where it scored 51 to 61% as much as with 10 s.

| commits every | events a second | end to end p99 | commit p99 | ack p99 | score | log bytes for each byte |
| --- | --- | --- | --- | --- | --- | --- |
| 10 ms | 20,000 | **53** | **11.9** | 4.9 | 4,109 | 13.8 |
| 25 ms | 20,000 | 102 | 17.4 | 7.0 | 4,878 | 13.4 |
| 100 ms | 20,000 | 329 | 21.0 | 16.0 | 9,510 | 13.0 |
| 100 ms, `pipeline.toml` | 40,000 | **491 to 9,837** | 129 to **1,472** | **49 to 64** | 12,287 to 14,782 | 13.2 |

![End-to-end p99 against the score, at 20,000 events a second](reports/commit-intervals.svg)

The pipeline has the figures for 10 s. The targets at 10 ms are 50, 10 and 5 ms. [The journal](short-commit-stalls.md#the-trace) says where the time goes.
The plot is from `scripts/plot-latency score "end-to-end p99" 50 < journal/reports/commit-intervals.csv > journal/reports/commit-intervals.svg`.

These are single runs of `instant.toml`, cut to 13 s. Kafka had no TLS and no scale, and [its settings](short-commit-stalls.md#kafka) were not tuned for this job.

| | end to end p99 | commit p99 | ack p99 |
| --- | --- | --- | --- |
| alone | **52** | **11.6** | 4.4 |
| beside 3,000 mostly idle segments (`audit = [0.001, 3000]`) | **55** | **13.0** | 4.7 |
| beside a fourth stage that commits every 2 s | | **13.7** | 4.8 |
| beside a reader that catches up (`catchup = [[9, 1, 4]]`) | **79** | **19.6** | 4.9 |
| with `tail_readers = 12`, and without [their budget](../docs/internals/transactions.md#short-transactions) | **161** | **42** | **5.4** |
| `--store kafka` | **17,040** | **6,488** | **1,212** |
| `--store kafka-no-fsync` | **689** | **132** | **17.3** |

## Commits

`make bench-commit` makes 9,000 commits to 300 segments in 30 s. In one old run the answer took 4.6 ms at p99, where 10 is allowed, and the last merge 13.7 ms.

It then searches for the most commits a second that the controller holds, for transactions of 2, 30 and 300 segments. It fails under 5,000 of the first, or under 30,000 of the second.
The old run held 13,750 of the first. In one recent trial, 30,000 of the second had a p50 of 4.9 and a p99 of **79**.

Each rate is tried for up to 5 s on a new cluster, with transactions that were all flushed beforehand. Commits are sent on a fixed schedule, and each is timed from when it was due.
A rate is held if the p99 is within 25 ms, and the merges end within 2% of the trial after the last answer. Every event is read back.

## Faults

Each row is `anabranch-bench run workloads/NAME.toml --tls --registry etcd`.

| workload | runs | passed | ack p99 | stall, s |
| --- | --- | --- | --- | --- |
| `commit-crash-scale` | 2 | 2 | 14.3 to 15.0 | 0.18 to 0.23 |
| `paused-owner` | 2 | 2 | 14.3 to 14.6 | 1.32 to 1.35 |
| `slow-storage` | 2 | 2 | 13.6 | 0.04 |
| `slow-host` | 1 | 1 | 13.5 | 0.20 |
| `scale-under-load` | 1 | 1 | 15.7 | 0.09 |
| `stage-transaction` | 1 | 1 | 15.2 | 0.04 |
| `fast-failover` | 1 | **0** | **123** | **1.34** |
| `zone-loss` | 3 | **0** | 17 to **65** | **3.5 to 3.9** |
| `zone-loss`, on nine machines 3 ms apart | 1 | **0** | **72** | **4.1** |

`fast-failover` ran while the machine's cores waited 564 s for real ones. In `zone-loss` on one machine, the zone's crash stalls appends for 1.4 to 1.7 s, and its freeze for longer.
Those three runs do not seem to have lost the leading controller. Five runs before [the last fix](bugs/291-takeover-waits-for-a-frozen-member.md) stalled for **4.6 to 6.8** s.
The `bursts` variant has missed its ack p99 in about half of its runs. On only eight cores, `failover` passed 3 runs of 5, `stage-transaction` 3 of 7, and `commit-crash-scale` none of 7.

`make bench-partial` times how soon a partial failure of the network heals. In one old run, a leader that reaches no host took 0.4 s. A host that drops large packets or has no log servers took 0.7 s, and one without storage 8.0 s.

### Takeover

`make bench-takeover PARTS="stalls history"`, one old run. A crash stalled appends no longer with 2 GB of backlog in the log than with none.

| after a history of | 1 GB | 20 GB |
| --- | --- | --- |
| stall at a crash, median of five | 55 ms | 60 ms |
| a host's memory after a takeover | 33 MB | 35 MB |
| a host's peak memory while it was written | 262 MB | **319 MB** |
| the average object | 16.5 MB | 16.4 MB |

So history itself takes hardly any memory. The rest is probably buffers, whose peak rises with the length of a run.

### Restarts

`make bench-restart` makes a rolling restart, and drains and removes nodes. In one old run with data in memory, the longest stall was 29 ms, and 30 ms with 2 GB of backlog. The target is 50 ms.

## Interfaces

`make bench-interfaces` times one client against `anabranch up`, with uneven keys and JSON payloads of varied size. These are medians of three runs, on eight cores of a busy machine, with the cluster's files in memory. Such runs differ by up to a factor of two.

| | 10 events, ms | 200,000 of 100 bytes, a second | 50,000 of 1,000 bytes, a second |
| --- | --- | --- | --- |
| Rust write | 5 | 393,000 | 265,000 |
| Rust read | 6 | 5,577,000 | 1,435,000 |
| Rust stage | 74 | 517,000 | 166,000 |
| command write | 54 | 421,000 | 181,000 |
| command read | 46 | 1,044,000 | 1,294,000 |
| HTTP write, in batches of 1,000 | 10 | 98,000 | 58,000 |
| HTTP read, parsed by Python | 9 | 162,000 | 118,000 |
| Python write | 7 | 512,000 | 408,000 |
| Python read | 6 | 2,352,000 | 1,972,000 |
| Python stage | 84 | 223,000 | 118,000 |
| asyncio write | 10 | 493,000 | 365,000 |
| asyncio read | 9 | 1,596,000 | 919,000 |
| asyncio stage | 75 | 161,000 | 89,000 |

About two thirds of an HTTP read's time is Python's own.

## Reads, searches and compaction

`make bench-readers` runs these against `anabranch up`, with `BENCH=search` and `BENCH="compaction --segments 4"` for the last two. The cluster's files were in memory. The timed runs had eight cores of a busy machine.

| | 100-byte events | 1,000-byte events |
| --- | --- | --- |
| HTTP pages, parsed by Python | 167,000 to 185,000 a second | 111,000 to 112,000 a second |
| Python's `async for` | 1.8 to 3.0 million a second | 1.5 to 1.6 million a second |

A reader that starts from a time in a stream of 20 GB gets its first event after about 25 ms, and the worst of 100 tries took 82 ms. In sealed segments it takes about 65 ms, and 80 ms at worst. Two other runs each had a try of 476 or 763 ms, whose cause is not known.
A compacted stream of a million keys, each written 100 times, settles at 1.19 times its live data.

## The log

`make bench-log`, an old run: one log on three servers wrote 771 MB/s to each copy (674 to 979 over seven rounds). On the same disk
fio wrote 646 (560 to 726), so the log reaches 119% of it, where the target is 70%. At a tenth of that rate an append takes
1.23 ms at the median, 1.92 ms at p99 and 2.33 ms at p99.9.

## S3

`make bench-s3` runs one container against MinIO, behind a proxy that delays each request by 30 to 100 ms. These are three runs on eight cores of a shared machine, with all data in memory.

| | result | target |
| --- | --- | --- |
| tiering a backlog of 1 GB | 219 to 229 MB/s | 200 |
| requests for each object, its own put included | 1.72 to 1.76 | 2 |
| reading one cold segment | 237 to 265 MB/s | 100 |
| the same beside 500 idle streams | 206 to 249 MB/s | 100 |
| objects left after 150 s, of 250 small streams that keep 20 s (one run) | 785 | 1,500 |

Puts that end together share one check of the bucket. A container that puts one object a second or fewer therefore makes three or more requests for each, most of them `HEAD`.

## What keyed state costs

| measure | result | command and hardware |
| --- | --- | --- |
| A pipeline whose three stages keep balances for Zipf traffic on 20 million accounts | 75% and 89% of its score without state. The p99 of commits was 0.6 and 9.6 s, against 0.3 and 0.7. All four runs missed their latency limits, on [a machine where every run slowed](../docs/reference/performance.md#figures). On another, an earlier build had 68 to 138 ms, against 15 | `anabranch-bench run workloads/balances.toml --tls --registry etcd`, twice, on 32 EPYC cores |
| A pipeline without state | 101% of its score in a build that lacks state, compaction, headers and the index of times. Runs differ by more than that | `workloads/pipeline.toml` for 20 s with commits every 5 s, four times each, on the same |

One Rust worker counts small events below, beside one thread of Kafka Streams 4.4 in its exactly-once mode. Each ran once, with its cluster, on 8 EPYC cores with the files in memory. Ranges are of three takeovers.

| | a million keys | four million, most of them on disk | Kafka Streams, a million |
| --- | --- | --- | --- |
| command | `make bench-state` | `make bench-state KEYS=4000000 UPDATES=2` | `make bench-state-kafka UPDATES=10` |
| events a second | 308,000 | 90,000 | 93,000 |
| a takeover after one update of each key | 0.3 s | 4.6 to 6.5 s | 1.4 s |
| a takeover after more | 0.2 to 0.6 s after 100 | 4.5 to 8.2 s after 2 | 12.5 s after 10 |
| the peak of the worker's memory | 234 MB | 244 MB | |

Kafka's brokers did not fsync, its time leaves out the rebalance, and its changelog had the default settings. With all 32 cores, it counted 142,000 events a second.

## Kafka's settings

[settings.properties](../testing/bench/kafka/settings.properties) is the whole list, and is what the benchmark reads.

| choice | why |
| --- | --- |
| producers are Kafka's own Java client, and consumers are librdkafka's | librdkafka's producer sends each partition a request of its own, which tripled the latency |
| 20 s of load on other topics before time 0 | compiling Java is not counted. Anabranch gets no warm-up |
| fixed heaps, touched beforehand, in huge pages, with the Shenandoah collector | fresh pages are costly, and its pauses are short. A broker just fits in `memory_mb` |
| controllers inside the brokers; 6 partitions in the internal topics | less work |
| 3 network and 3 I/O threads; with fsync, 16 I/O threads and 8 fetchers | no run with more did better, but a thread that syncs is blocked |
| terminals linger 5 ms with one request in flight, and tail readers fetch every 5 ms | the lowest p99 found at load factor 1. At lower loads, set `terminal.linger.ms=0` and `tail.fetch.wait.max.ms=2` |
| workers linger 1 s, and other readers fetch 1 MB or every 100 ms | they have seconds to spare. A commit flushes at once |

## How far it has been checked

Independent reviews of an early version found 70 bugs, of which twelve lost data. [journal/bugs/](bugs) has a file for each, and for those found since. The fixes [cost some speed and availability](cost-of-the-fixes.md).

[An independent check](../testing/audit), which `make audit` runs, holds real processes to [a list of all the promises](../docs/reference/promises.md). [On release 0.2.0](check-of-0.2.0.md) it made 3,413 faults in 190 runs, under a small load, and found no lost event or wrong answer.
Two early runs failed: one by a stall that has been fixed, and one because writes waited up to 620 ms in a rolling upgrade, where the aim is 250 ms. The last 103 runs all passed, with 2,270 faults, of which 510 came after the servers' last fix.
Of 28,960 [fresh seeds](fresh-seeds.md) of the simulator on that release's code, eight failed, by false alarms, held objects or stalls. None lost an event.
[On release 0.1.0](promises-checked.md) the independent check made 2,835 faults, and two of its 236 runs failed, by a needless move and a stall. Of 113,025 [fresh seeds](fresh-seeds.md) of the simulator, seven failed, by stalls or a slow check.
Neither of those found an event lost, repeated or reordered.
