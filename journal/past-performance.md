# Past runs on one machine

These are kept as they were recorded, so "newest" and "today" mean the time of each run. [performance.md](../docs/reference/performance.md) has the current figures.

Every figure, unless stated, is from an otherwise idle virtual machine with 32 cores, 125 GB of memory and one virtual disk, which
ran all the servers and the clients. Its physical host has other tenants, and the runs were made on several such machines, so compare only within a table.
Runs that tried an option are in the [journal](README.md#speed), and all others are here. **No run broke a promise.**
The score is events verified for each CPU second of the servers. Times are milliseconds unless stated, and misses are bold.

## The targets

These are at 7c608e1 unless stated.

| target | result |
| --- | --- |
| `pipeline.toml` passes, with fsync, on etcd | held in six runs of six, with an acknowledgement p99 of 14.0 to 15.4 |
| 6 times the score of Kafka without fsync | held: 7.4 times, and 7.0 from our worst run to its best |
| a quarter of the floor's score | held: 37%. The floor still logs every byte |
| 4 times Kafka's highest load factor | **only just, and not in every run:** we pass at 2 in two runs of three, and Kafka at 0.5 in two of three |
| plain writes cost less than Kafka's without fsync | held: 1.7 to 1.8 times the score, in three alternating runs at 4848aa9 |
| every other one-machine workload passes | held, in three runs of each |
| commit p99 to 300 segments of 25 ms, already flushed | held: 13.4, 15.6 and 15.8 |
| the limits hold with commits every 100 ms | held, in three runs of 30 s |
| the gain over the baseline | 1.6 times |
| `fenwick.toml` passes on 80 machines | **missed**, narrowly: every event is verified, and each limit was met in some run, but never all in one. See [scale.md](../docs/reference/scale.md) |
| the same at load factor 4 | **missed**: the client machines' network is full at 2 |
| the score at 80 hosts is 80% of that at 5 | held: 82%, at f05aa80. That run on 80 missed the acknowledgement limit; an earlier one with the same score met it |
| Python writes as fast as Kafka's client | **missed** by 9% where Kafka does not sync, at 298bb05 |
| peak memory differs by 20% at most between histories | **missed**: 22%, at aaeb00b |

## Sick hosts and planned moves

These are the newest figures, from after hosts came to [watch each other](health.md). Each cell has seeds 1, 2 and 3. Seed 2 without TLS ran while the machine's cores waited 341 s for real ones, and the others 4 to 23 s.

| workload | commit | score | ack p99 | ack p99.9 | commit p99 | stall, s |
| --- | --- | --- | --- | --- | --- | --- |
| `slow-host` | 06fcf36 | 9,577; 9,986; 9,740 | 13.5; **127**; 14.7 | 15; **284**; 21 | 20; **243**; 23 | 0.19; 0.59; 0.20 |
| `fast-failover` | 06fcf36 | 9,691; 9,948; 9,309 | **67**; 14.4; 15.4 | **105**; 18; 22 | **135**; 25; 26 | 0.48; 0.57; 0.45 |
| `scale-under-load` | 06fcf36 | 6,119; 5,086; 5,697 | 16.0; **66**; 16.4 | 28; **192**; 27 | 96; **1,100**; 95 | 0.12; **1.12**; 0.10 |
| `slow-host` with TLS | 4c9f669 | 7,946; 8,357; 8,465 | 13.9; 13.9; 14.0 | 16; 16; 16 | 23; 21; 21 | 0.21; 0.19; 0.19 |
| `fast-failover` with TLS | 4c9f669 | 8,573; 8,545; 8,555 | **64**; 14.3; 14.1 | **157**; 48; 17 | **127**; 25; 21 | 0.49; 0.67; 0.45 |

Seed 1 of `fast-failover` had a slow spell of about 18 s both times, once after the crash and once after the frozen hosts returned. That is not explained. `scale-under-load` has not run with TLS.

**The score has fallen.** Side by side with 743b04d, with data in memory, three 35 s cuts of `pipeline` scored 0.90, 0.90 and 0.91 times as much, and three short cuts of `ten-hosts` 0.84 to 0.86.
Five rounds of 15 s cuts of `pipeline` put about 5% down to the probes among hosts, and 3% to changes before those. With TLS, the 35 s cuts scored 0.81, 0.72 and 0.78 of those without.

These ran on separate machines of eight cores, at 0226dc8 or 8ce390c, where the servers and clients have little to spare:

| workload | passed | longest stall, s |
| --- | --- | --- |
| `failover` | 3 of 5. Both misses were seed 1, on its p99s | 0.34 to 0.46, and **1.76** in one of the misses. At 743b04d, 1.11 and 1.21 |
| `paused-owner` | 3 of 3 | 1.43 to 1.48, when clients are kept off the network for 1 s. The freezes in the first run cost 0.45 and 0.49 |
| `slow-storage`, `pipeline`, `smoke` | 3 of 3 each | `pipeline` had no takeover |
| `bursts` | 1 of 3, with a p99 of up to **25.7** | no takeover |
| `stage-transaction` | 3 of 7, where 743b04d passed 4 of 4 | no takeover |
| `commit-crash-scale` | 0 of 7, where 743b04d passed 1 of 4. On 24 cores it passed its one run, with a p99 of 14.6 | up to **16** |

On six storage machines and three for clients, at 6,000 events a second, each of these faults hit one machine for 15 s. The normal p99 was 17 ms. It is one run, from shortly before 674595c.

| fault | the p99 was within twice its normal value after |
| --- | --- |
| 100 ms of added delay | 2.3 s |
| 5% loss | it never left that |
| a disk capped at 50 writes a second | it never left that. Three other hosts were wrongly found cut off from storage, and that rule has since been made slower |
| cut off | 1.3 s |

`make bench-commit`, one run at 4c9f669: a commit to 300 segments is answered in 4.6 ms at p99, and its last merge takes 13.7 ms. Within 25 ms the controller holds 13,750 narrow commits a second, or 300 wide ones.

`make bench-partial`, one run on real processes with data in memory: a leader that reaches no host heals in 0.4 s, a host that drops large packets in 0.7 s, one without log servers in 0.7 s, one without storage in 8.0 s,
and three draws of random links in 0.7 s each. [In the simulator](bugs.md#still-open) random links miss the limit of 3 s in about one seed of six.

`make bench-takeover PARTS=starved` had 8 takeovers in 80 s, and no more than one in any 5 s. It ran once, wrongly, with its clients confined to the same four cores, and it failed its own check that those were under 5% idle.

## Commits that wait for no host

These are from after [commits came to be answered at their decision](pull-after-decision.md). Each cell has seeds 1, 2 and 3. The two rows of `pipeline` ran in turn.
The first seed of the last two rows ran while the machine's cores were waiting for real ones. Every end-to-end p99 was between 26.4 and 26.9 s.

| workload | commit | score | ack p99 | commit p99 | commit stall, s | stall, s |
| --- | --- | --- | --- | --- | --- | --- |
| `pipeline` | 743b04d | 28,355; 28,397; 27,866 | 13.4; 14.2; 13.9 | 29; 40; 50 | | 0.05; 0.05; 0.06 |
| `pipeline` | 683c16c | 28,074; 29,202; 28,111 | 14.0; 13.7; 14.2 | 32; 33; 60 | 0.03; 0.04; 0.06 | 0.05; 0.04; 0.09 |
| `scale-under-load` | e76bf0a | 6,769; 7,048; 6,846 | 16.0; 18.0; 18.3 | 105; 104; 87 | 0.14; 0.11; 0.11 | 0.14; 0.11; 0.11 |
| `fast-failover` | 236e046 | 9,271; 11,526; 11,623 | **29.9**; 14.0; 14.1 | 85; 51; 49 | 0.23; 0.09; 0.08 | **2.97; 3.78; 2.91** |
| `slow-host`, without its controller fault | 236e046 | 11,381; 12,423; 11,923 | **69; 97; 67** | 66; **113**; 66 | 0.09; 0.44; 0.08 | 0.18; 0.44; 0.18 |

Where the acknowledgement p99 missed, so did the p99.9. Terminals still wait for a slow or failed owner, which the new protocol does not change.

The 17 older workloads for one machine, other than `pipeline`, ran once each at 815866f, and 15 passed. Two missed the acknowledgement p99 of 20: `bursts` with **22**, and `commit-crash-scale` with **41** while a build shared the machine, and with **33** when run again alone.

## With datagrams and vouchers

Most tables below are older than [datagrams](datagrams.md) and [vouchers](wide-commits.md). Kafka, the floor, higher loads, TLS, Python and the `make bench-*` figures have not been run since.

`short.toml`, as made below, in turn on one machine. The median is **1.16 times** what it was.

| commit | score | ack p99 | commit p99 |
| --- | --- | --- | --- |
| 528da1a, whose code is nearly 7c608e1's | 23,803; 20,724; 22,692 | 14.6; 16.1; 15.3 | 36; 48; 34 |
| 8bd907d | 25,716; 26,419; 27,390 | 14.1; 14.0; 14.1 | 46; 37; 41 |

Every workload for one machine, once each at 924394f, on 22 cores while the simulator used eight others. **All passed.** The first six ran on etcd, and the five after `pipeline` with `--seed 2`.
Later commits change only a limit of secure clusters, and the audit.

| workload | score | ack p99 | commit p99 | stall, s |
| --- | --- | --- | --- | --- |
| `pipeline` | 27,701 | 14.2 | 31 | 0.06 |
| `commit-crash-scale` | 9,804 | 14.9 | 62 | 0.33 |
| `failover` | 17,694 | 15.3 | 30 | 1.22 |
| `stage-transaction` | 14,867 | 14.4 | 94 | 0.09 |
| `paused-owner` | 19,717 | 14.9 | 47 | 2.01 |
| `slow-storage` | 22,125 | 13.6 | 34 | 0.04 |
| `smoke` | 4,586 | 12.2 | 16 | 0.23 |
| `bursts` | 22,096 | 15.5 | 41 | 0.04 |
| `catch-up` | 26,741 | 13.0 | 22 | 0.04 |
| `cold-backlog` | 1,634 | 14.0 | | 0.02 |
| `hot-keys` | 13,964 | 13.1 | 23 | 0.05 |
| `log-faults` | 18,347 | 16.1 | 36 | 0.17 |
| `mixed-sizes` | 2,219 | 14.7 | 34 | 0.03 |
| `overlapping-faults` | 10,303 | 13.0 | 26 | 2.38 |
| `rapid-scales` | 6,042 | 11.9 | 29 | 0.17 |
| `tiny-events` | 99,515 | 16.8 | 34 | 0.04 |
| `writer-churn` | 33,419 | 12.5 | 26 | 2.29 |

Several variants score less here than [further down](#other-shapes), which was another machine. Two were run again here at 528da1a: `tiny-events` scored 102,192, with 111,289 for 924394f straight afterwards, and `writer-churn` 30,499.

## The pipeline

```
make build-kafka tools; B=target/release/anabranch-bench
sysctl net.ipv4.tcp_congestion_control=reno     # Anabranch chooses this on loopback, so the others get it too
sed 's/^duration_s.*/duration_s = 22/; s/8, 10000/8, 5000/g' workloads/pipeline.toml > short.toml
$B run workloads/pipeline.toml --registry etcd
$B run workloads/pipeline.toml --store kafka-no-fsync
$B floor short.toml
```

In the order in which they ran, at 7c608e1. Kafka is 4.4.0, without fsync, with [tuned settings](../testing/bench/README.md#settings).

| store | score | ack p50 | ack p99 | ack p99.9 | read p99 | commit p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Anabranch, the worst of the three | 25,296 | 8.5 | 15.0 | 24.0 | 15.7 | 25 |
| Kafka | 3,464 | 8.8 | **273** | **450** | **274** | **330** |
| the floor | 70,683 | | | | | |
| Anabranch | 27,759 | 8.0 | 14.0 | 16.8 | 14.7 | 26 |
| Kafka | 3,592 | 8.3 | **455** | **730** | **454** | **683** |
| the floor | 70,400 | | | | | |
| Anabranch | 26,345 | 8.1 | 14.5 | 26.6 | 15.2 | 32 |
| Kafka | 3,544 | 8.8 | **269** | **639** | **270** | **550** |
| the floor | 72,607 | | | | | |

Of the last run's 91 CPU seconds, hosts took 66, log servers 13, etcd 6 and the file store 5. The profile is flat: over half of a host's time is in the kernel, mostly for one read and
one reply to each client in each beat.

**Kafka's score depends on the machine.** On others, whose cores waited minutes for real ones, it fell behind, its batches grew, and it scored 3,977 to 4,266, and once 8,010.
Beside those, at 298bb05, we scored 22,907 to 23,880, which was 5.7 times its median.

### Against the baseline

In turn with the [baseline](baseline.md), on another machine.

| commit | score | ack p50 | ack p99 | ack p99.9 | read p99 | commit p99 | CPU s: hosts, log servers, etcd, file store |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 89b661b | 14,466 | 7.0 | **26.1** | 43.8 | 27.5 | 91 | 107, 42, 10, 6 |
| 7c608e1, the worst of the three | 21,575 | 9.3 | 15.4 | 20.0 | 16.7 | 37 | 81, 17, 6, 6 |
| 89b661b | 14,118 | 7.3 | **21.6** | 30.6 | 22.7 | 67 | 108, 44, 11, 6 |
| 7c608e1 | 22,271 | 9.2 | 15.4 | 19.7 | 16.7 | 34 | 78, 17, 6, 6 |
| 89b661b | 13,310 | 7.6 | **26.2** | 40.1 | 27.5 | 95 | 116, 46, 12, 6 |
| 7c608e1 | 23,533 | 8.7 | 15.1 | 71.6 | 16.4 | 58 | 74, 16, 6, 6 |

The median is 1.58 times the baseline's, as it was at 298bb05. The gain is from [bypassing the log](bypassing-the-log.md), [one longer wait](gather-time.md)
and [one sync a beat](one-sync-a-beat.md). Most of etcd's is from two of its settings.

## The highest load

```
$B run workloads/pipeline.toml --registry etcd --load-factor 2
$B run workloads/pipeline.toml --store kafka-no-fsync --load-factor 0.5 \
       --kafka-set terminal.linger.ms=1 --kafka-set tail.fetch.wait.max.ms=2
```

In turn, at 7c608e1. Each store is at its edge, and loads between these and the next doubling were not tried. Kafka misses at 1, above.

| store | load factor | score | ack p50 | ack p99 | ack p99.9 | read p99 | commit p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Anabranch | 2 | 31,410 | 10.1 | 19.7 | 31.5 | 21.2 | 62 |
| Kafka | 0.5 | 1,844 | 3.3 | 14.4 | **121** | 16.9 | 149 |
| Anabranch | 2 | 35,486 | 9.6 | 18.4 | 24.0 | 19.8 | 64 |
| Kafka | 0.5 | 1,809 | 3.4 | 13.8 | 93.7 | 16.0 | 215 |
| Anabranch | 2 | 30,761 | 10.4 | **66.3** | **133** | **67.8** | 93 |
| Kafka | 0.5 | 1,904 | 3.0 | 11.7 | 60.9 | 13.9 | 156 |

At 2, hosts use about 0.6 cores each, and the beat takes half of the 20 ms. The third run was not profiled, so why it missed is not known.

![Acknowledgement p99 against load](reports/latency.svg)

The plot is of these two tables' runs, from `scripts/plot-latency < journal/reports/latency.csv > journal/reports/latency.svg`.
With fsync, Kafka passed at no load that was tried, at 623cbd2. At 0.025 its p99 was 91, and its score 127.

## Plain writes

At 4848aa9, in turn: `$B plain`, and `$B plain --store kafka-no-fsync --kafka-set run.warm_up_s=8`.

| run | Anabranch: score | events a second | Kafka without fsync: score | events a second |
| --- | --- | --- | --- | --- |
| 1 | 143,989 | 560,000 | 83,867 | 658,000 |
| 2 | 152,511 | 623,000 | 82,839 | 791,000 |
| 3 | 155,017 | 651,000 | 90,306 | 1,003,000 |

One run at 7c608e1, on another machine, scored 189,153.

## Python

`make bench-python BENCH="--rounds 3 --events 700000"`, at 298bb05, in events a second. One process writes 2.5 times as fast as confluent-kafka
when Kafka syncs, as we do. Against Kafka at its fastest, without fsync and lingering for 100 ms, **the target is missed** by 9%.

| | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| Anabranch | 419,000 | 488,000 | 487,000 |
| Kafka with fsync, linger 5 ms | 32,000 | 39,000 | 66,000 |
| Kafka with fsync, linger 100 ms | 206,000 | 196,000 | 179,000 |
| Kafka without fsync, linger 5 ms | 215,000 | 306,000 | 157,000 |
| Kafka without fsync, linger 100 ms | **535,000** | **586,000** | **505,000** |

The writing thread is [what binds](python.md#what-binds-on-a-quiet-machine). At 4848aa9 it wrote 330,000, against 433,000 and 505,000.

## Choosing a commit interval

A shorter `commit_every` gives results sooner, and costs the servers more. These are single runs with `--tls --registry etcd` on a quiet machine of 32 cores.
The first is `instant.toml` at 7b20fa57. The others are at cfb51e98, built without link-time optimisation, and the next two are the same job for 16 s with a longer interval.

| commits every | events a second | end to end p99 | commit p99 | ack p99 | score | log bytes for each byte |
| --- | --- | --- | --- | --- | --- | --- |
| 10 ms | 20,000 | **55** | **12.9** | 4.8 | 3,672 | |
| 25 ms | 20,000 | 102 | 17.4 | 7.0 | 4,878 | 13.4 |
| 100 ms | 20,000 | 329 | 21.0 | 16.0 | 9,510 | 13.0 |
| 100 ms, `pipeline.toml` for 20 s | 40,000 | 337 | 31.5 | 16.8 | 12,201 | 12.9 |
| 10 s, `pipeline.toml` | 40,000 | 28,135 | 13.6 | 15.4 | 19,865 | 3.8 |

![End-to-end p99 against the score, at 20,000 events a second](reports/commit-intervals.svg)

The targets at 10 ms are 50, 10 and 5 ms. [The journal](short-commit-stalls.md#the-trace) says where the time goes.
The plot is from `scripts/plot-latency score "end-to-end p99" 50 < journal/reports/commit-intervals.csv > journal/reports/commit-intervals.svg`.

These are single runs of `instant.toml` at 7b20fa57, cut to 13 s. Kafka had no TLS and no scale, and [its settings](short-commit-stalls.md#kafka) were not tuned for this job.

| | end to end p99 | commit p99 | ack p99 |
| --- | --- | --- | --- |
| alone | **52** | **11.6** | 4.4 |
| beside 3,000 mostly idle segments (`audit = [0.001, 3000]`) | **55** | **13.0** | 4.7 |
| beside a fourth stage that commits every 2 s | | **13.7** | 4.8 |
| beside a reader that catches up (`catchup = [[9, 1, 4]]`) | **79** | **19.6** | 4.9 |
| with `tail_readers = 12`, and without [their budget](../docs/internals/transactions.md#short-transactions) | **161** | **42** | **5.4** |
| `--store kafka` | **17,040** | **6,488** | **1,212** |
| `--store kafka-no-fsync` | **689** | **132** | **17.3** |

## Commits, and TLS

`make bench-commit` makes 9,000 commits to 300 segments in 30 s. In three runs at 7c608e1 its p50 was 10.5 to 10.6, and its p99 13.4, 15.6 and 15.8.
It fails if the p99 to the answer is over 10 ms, and reports the time to the last merge beside that.

It then searches for the most commits a second that the controller holds, for transactions of 2, 30 and 300 segments. It fails under 5,000 of the first, or under 30,000 of the second.
It misses that last target today: in one trial at 7b20fa57, 30,000 a second had a p50 of 4.9 and a p99 of **79**.
Each rate is tried for up to 5 s on a new cluster, with transactions that were all flushed beforehand. Commits are sent on a fixed schedule, and each is timed from when it was due.
A rate is held if the p99 is within 25 ms, and the merges end within 2% of the trial after the last answer. Every event is read back.

| | commit | score | ack p99 | commit p99 |
| --- | --- | --- | --- | --- |
| `pipeline.toml` for 30 s with commits every 100 ms, on etcd and 22 cores | 7c608e1 | 15,790; 15,413; 16,569 | 14.7; 15.1; 14.1 | 33; 33; 29 |
| `short.toml` | 298bb05 | 23,790 | 16.8 | 27 |
| `short.toml` with `--tls`, which costs 34% | 298bb05 | 15,755 | **20.2** | 44 |

## Faults and scales

As written, at 7c608e1: `$B run workloads/NAME.toml`. All fifteen runs passed. The first three workloads ran on etcd and 22 cores, while builds and tests used the other ten.

| workload | score | ack p99 | commit p99 | stall, s |
| --- | --- | --- | --- | --- |
| `commit-crash-scale` | 7,562; 6,610; 8,255 | 16.9; 18.6; 15.3 | 73; 95; 59 | 1.05; 1.02; 0.81 |
| `failover` | 14,519; 16,320; 16,417 | 15.2; 14.1; 14.0 | 30; 29; 28 | 1.16; 1.00; 1.18 |
| `stage-transaction` | 11,701; 13,982; 12,338 | 16.4; 14.2; 14.9 | 89; 180; 77 | 0.09; 0.18; 0.08 |
| `paused-owner` | 14,366; 16,818; 15,765 | 15.4; 15.4; 16.6 | 46; 79; 77 | 1.95; 1.70; 1.70 |
| `slow-storage`, outside its outage | 19,488; 19,851; 18,238 | 13.4; 13.7; 13.9 | 31; 23; 22 | 0.03; 0.03; 0.05 |

`commit-crash-scale` used to miss, and to stall for up to 4.4 s, because of [bursts at the disk](shared-disk.md). `failover` had [a slow spell](failover-miss.md)
in two earlier runs. It has not come back, and its cause is not known.

### Other shapes

One run each of the ten [other workloads](other-workloads.md) in `workloads/variants`, at bc20119. Nine passed.

| workload | score | ack p99 | | workload | score | ack p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `bursts` | 17,702 | **78.7** | | `mixed-sizes` | 2,514 | 13.6 |
| `catch-up` | 24,971 | 13.2 | | `overlapping-faults` | 12,039 | 12.5 |
| `cold-backlog` | 1,675 | 19.0 | | `rapid-scales` | 7,036 | 11.7 |
| `hot-keys` | 13,101 | 13.0 | | `tiny-events` | 123,982 | 16.8 |
| `log-faults` | 21,044 | 13.6 | | `writer-churn` | 38,102 | 12.4 |

`bursts` has 110,000 events a second for a tenth of each second, and only 15 such bursts count, so one slow one is a miss. Two runs of work in progress gave **23.8** and 16.1.

## The log

`make bench-log`, at e75b835: one log on three servers wrote 771 MB/s to each copy (674 to 979 over seven rounds). On the same disk
fio wrote 646 (560 to 726), so the log reaches 119% of it, where the target is 70%. At a tenth of that rate an append takes
1.23 ms at the median, 1.92 ms at p99 and 2.33 ms at p99.9.

## Restarts

`make bench-restart`, three runs of c88565c's code: the longest stall in a rolling restart, and in draining and removing nodes, was 146, 72 and 71 ms. The target was 1 s. It has since become 50 ms. One run at 293ea22, with data in memory, had a longest planned stall of 29 ms, and 30 ms with 2 GB of backlog.

## Takeover

`make bench-takeover PARTS="stalls history"`, one run at aaeb00b.

| the longest stall of appends | empty log | 2 GB of backlog |
| --- | --- | --- |
| a host crashes | 0.06 s | 0.06 s |
| a host freezes | 1.02 s | 1.19 s |

| after a history of | 1 GB | 20 GB |
| --- | --- | --- |
| stall at a crash, median of five | 55 ms | 60 ms |
| a host's memory after a takeover | 33 MB | 35 MB |
| a host's peak memory while it was written | 262 MB | 319 MB |
| the average object | 16.5 MB | 16.4 MB |

The target is that the two histories differ by 20% at most. The peak is 22% higher, and was 17% higher in [an earlier run](real-faults.md).
The memory after a takeover shows that history itself takes hardly any. The rest is probably buffers, whose peak rises with the length of a run.

## Rows that the last runs of 0.4.0 replaced

The setups are those of [the manual](../docs/reference/performance.md#method).

| what | result | how | runs, setup | build |
| --- | --- | --- | --- | --- |
| 40,000 events a second, commits every 10 s | score 21,320; 21,012; 20,899, which is 7% above release 0.3.0 in turn. Ack p99 14 to 15 ms, commit p99 10 to 12 ms | `pipeline` | 3, A, a plain build | 9f48b3b0 |
| the same on ten hosts | score 7,915; 10,016; 10,936. Ack p99 **61**; **57**; 13 ms | `ten-hosts` | 3, A. Only the last was quiet | f66b026a |
| 20,000 a second, commits every 10 ms | score 4,320; 4,109; 4,015. Ack p99 **33**; 4.9; 4.9 ms. End to end p99 **53** ms at the median, and **768** at worst | `instant` | the same | f66b026a |
| 160,000 a second on three hosts | score 20,836. Ack p99 14 ms, commit p99 43 ms | `pipeline` at `--load-factor 4`, for 18 s with commits every 3 s | 1, B | 4f8842eb |
| 12,000 terminals on three hosts | passes at half its load, with an ack p99 of 18 ms and 10 cores of servers. That is **45** ms at three quarters, and the clients fill the machine at the full load. On memory that the virtual machine has never touched, it is **1.1** s at half | `fenwick-dense` with `--load-factor` | 1 each, B | 4f8842eb |
| Anabranch, with TLS and fsync | score 24,236. Ack p99 **119** ms | `pipeline` | 1, A, with a slow disk | 9bc8c6d6 |
| Kafka with neither, set for latency and for score | score 3,523 and 6,383. Ack p99 **1,101** and **595** ms | [`--store kafka-no-fsync`](../testing/bench/README.md#kafka) | 1 each, in turn with that | 9bc8c6d6 |
| Kafka's clients against the listeners | score 8,696. Ack p99 **139** ms. Against Kafka without fsync: 3,211, and 29 ms | `pipeline` for 20 s with commits every 2.5 s, [`--store anabranch-as-kafka`](kafka-speed.md) | 1 each, B | 6dc7f3f2 |
| a host is frozen | stall 0.43 and 0.55 s. Ack p99 **98** ms | `paused-owner` | 1, 32 disturbed cores | 76f32927 |
| hosts freeze and crash | stall 0.09 to 0.52 s. Ack p99 14 ms | `fast-failover` | 1, A, a plain build | 82142a3e |
| a zone crashes, and later freezes | stall 0.31 and 0.90 s. Ack p99 **66** ms and commit p99 **110** ms, as [the disk slowed](zone-at-the-peak.md) | `zone-loss` | the same | 82142a3e |
| the same at 60,000 events a second | stall 0.68 to 0.80 s. Ack p99 16 to 17 ms, commit p99 27 to 34 ms | `zone-at-peak` | 3, B | 82142a3e |
| a host crashes during a commit and a scale | stall 0.23 s | `commit-crash-scale` | 1, A | f66b026a |
| long-term storage is slow | stall 0.04 s | `slow-storage` | 1, A | f66b026a |
