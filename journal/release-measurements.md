# Measuring the release

These are all 48 runs of the last measurements. The 46 whose reports were read verified every event, with no violation, and the two of `bench-ceiling` passed that script's own check.

## Method

Three series ran, each on a fresh virtual machine of 32 AMD EPYC cores and 128 GiB, whose physical host had other tenants.
The build was `scripts/guided-build`. The last two series built only `anabranch` and `anabranch-bench`, and 9ec11a6, which is release 0.1.0, had its own ordinary release build.

```sh
target/release/anabranch-bench run workloads/NAME.toml --tls --registry etcd --report NAME.json
```

The seed is 1 unless stated. Latencies are in milliseconds, and misses are bold. *Waited* is the seconds for which the machine's cores waited for real ones, over a run or over the runs of one turn.
*Disk* is the mean time of a write in the worst 10 s, from `/proc/diskstats`, and was sampled only in the third series.

## First series: faults, at 9bc8c6d6

| workload | score | ack p99 | commit p99 | stall, s | of a commit | memory, MB | waited |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `zone-loss` | 9,838 | 14.8 | 29.7 | **6.77** | 5.62 | 756 | 0.6 |
| seed 2 | 10,367 | 15.0 | 23.1 | **6.42** | 5.49 | 756 | 0.6 |
| seed 3 | 10,541 | 14.8 | 24.4 | **4.56** | 3.80 | 649 | 0.6 |
| seed 4 | 10,643 | 15.8 | 27.2 | **6.65** | 5.25 | 719 | 0.6 |
| seed 5 | 10,697 | 15.3 | 24.1 | **6.61** | 5.09 | 825 | 0.5 |
| `commit-crash-scale` | 10,083 | 15.0 | 49.9 | 0.18 | 0.18 | 1,033 | 0.8 |
| `paused-owner` | 16,767 | 14.3 | 13.8 | 1.32 | 0.01 | 1,057 | 0.5, with the next |
| `slow-storage` | 18,852 | 13.6 | 28.9 | 0.04 | 0.04 | 749 | |
| `slow-host` | 11,716 | 13.5 | 17.6 | 0.20 | 0.19 | 777 | 0.8 |
| `fast-failover` | 9,528 | **123** | **236** | **1.34** | **1.34** | 907 | 564 |
| `scale-under-load` | 7,666 | 15.7 | 54.6 | 0.09 | 0.09 | 646 | 1.4, with the next |
| `stage-transaction` | 13,299 | 15.2 | 39.1 | 0.04 | 0.04 | 959 | |

The machine was quiet for `zone-loss`, so those stalls are the store's own. They had three shapes. A fourth takeover at a fault is taken to mean that the leading controller was in the lost zone.

- At the crash, with the leader in the zone (seeds 1, 4 and 5), appends went on after 2 s, but many commits waited for 5 s.
- At the freeze, with the leader in the zone (seeds 1 to 3), no takeover was seen for 4 to 6 s.
- At the freeze in seeds 4 and 5, takeovers were seen within 2 to 3.5 s, but over 1% of the appends of each second waited until 7 or 8 s after it.

[Bug 291](bugs/291-takeover-waits-for-a-frozen-member.md) was fixed after these runs. `fast-failover` ran on starved cores, and was also slow from 42 to 46 s, between its faults. It was not run again.

## Second series: state, short commits and Kafka, at 9bc8c6d6

The rows are in the order of the runs. No turn waited for more than 2.3 s.

| workload | score | ack p50 | ack p99 | commit p99 | end to end p99 | stall, s | memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `balances` | 15,973 | 8.5 | **83** | **611** | 30,364 | 0.61 | 2,299 |
| without `state` | 21,377 | 8.3 | **64** | **289** | 30,706 | 0.29 | 1,885 |
| `pipeline`, commits every 100 ms | 14,782 | 8.8 | **49** | 129 | **491** | 0.30 | 1,202 |
| `pipeline`, Kafka without fsync or TLS | 3,523 | 16.6 | **1,101** | **2,103** | 30,932 | 2.23 | 3,733 |
| `pipeline` | 24,236 | 8.5 | **119** | 110 | 28,150 | 0.23 | 986 |
| the same Kafka, set for its score | 6,383 | 96.6 | **595** | **951** | 29,842 | 1.07 | 3,649 |
| `pipeline`, commits every 100 ms | 14,204 | 9.9 | **64** | **1,472** | **9,837** | **3.41** | 1,133 |
| `balances` | 17,970 | 9.2 | **76** | **9,568** | 34,019 | **9.57** | 2,152 |
| without `state` | 20,149 | 9.3 | **74** | **685** | 32,818 | 0.68 | 1,725 |
| `pipeline`, commits every 100 ms | 12,287 | 9.7 | **50** | **298** | **1,853** | 1.09 | 1,278 |

**Every run missed.** In each, Kafka's too, the slow spell began between 38 and 55 s. The disk is the likely cause, but that is not shown.
The third series' first `pipeline` run of the new code had the same shape, and its disk's writes went from 0.2 to 1.9 ms at about that time. No run with the data in memory was made as a control.

`scripts/bench-ceiling` then gave 35,710 events a second for a host with four cores, and 43,007 with two. Its main thread used 0.59 and 0.51 of a core, so something else bound it, and these are only lower limits. Memory peaked at 2,239 and 2,375 MB.

### An independent review of Kafka's settings

The review read the settings, and the code that starts the brokers and drives the producers and workers. It found no slip.

- In Kafka's favour are no fsync, no TLS, no long-term storage, an uncounted warm-up, uncounted writeback, and fixed partitions without rebalances.
- Compression is rightly off, since the payloads are random.
- Against it, the settings chase a latency limit that it misses anyway, and pay for that in small requests. So a second run gave up latency, with [these settings](../testing/bench/README.md#settings), and scored 1.8 times as much. Both ratios are published.
- Also against it, three brokers write 12.5 bytes for each byte to one shared disk, and their clients take nine cores. Its p99 here says little about Kafka on separate machines.

## Third series: f66b026a in turn with 9ec11a6

Each turn ran the three workloads, and the older commit went first. Only the third round was quiet.

| waited | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| 9ec11a6 | 92 | 937 | 1.2 |
| f66b026a | 410 | 68 | 0.9 |

| workload, commit | round | score | client CPU s | ack p50 | ack p99 | commit p99 | end to end p99 | stall, s | memory, MB | disk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `pipeline`, 9ec11a6 | 1 | 15,570 | 172.8 | 8.4 | 14.6 | 44.1 | 26,422 | 0.06 | 855 | 0.2 |
| | 2 | 12,854 | 192.7 | 10.7 | **46.0** | **452** | 26,464 | 0.46 | 889 | 0.5 |
| | 3 | 15,604 | 174.5 | 8.6 | 15.0 | 34.1 | 26,418 | 0.06 | 790 | 0.3 |
| `pipeline`, f66b026a | 1 | 19,962 | 141.5 | 10.0 | **65.6** | 68.7 | 28,206 | 0.17 | 1,095 | 1.9 |
| | 2 | 19,628 | 144.5 | 8.9 | **36.6** | 19.9 | 28,184 | 0.16 | 1,032 | 0.5 |
| | 3 | 22,545 | 137.0 | 8.1 | 14.9 | 10.6 | 28,105 | 0.03 | 959 | 0.3 |
| `ten-hosts`, 9ec11a6 | 1 | 5,949 | 176.8 | 7.0 | 13.7 | 19.8 | 26,450 | 0.02 | 551 | 0.2 |
| | 2 | 4,172 | 229.1 | 81.7 | **1,420** | **17,699** | **42,589** | **21.9** | 872 | 2.2 |
| | 3 | 6,156 | 174.2 | 7.1 | 13.9 | 20.5 | 26,450 | 0.02 | 534 | 0.2 |
| `ten-hosts`, f66b026a | 1 | 7,915 | 136.4 | 10.3 | **61.3** | 51.6 | 29,513 | 0.22 | 548 | 0.8 |
| | 2 | 10,016 | 126.3 | 8.5 | **56.5** | 60.3 | 29,436 | 0.18 | 554 | 1.4 |
| | 3 | 10,936 | 118.3 | 7.7 | 13.3 | 19.4 | 29,386 | 0.04 | 527 | 0.3 |
| `instant`, 9ec11a6 | 1 | 5,585 | 100.5 | 8.7 | **21.4** | **47.2** | **4,952** | 0.14 | 620 | 0.4 |
| | 2 | 5,707 | 102.5 | 6.3 | **14.2** | **29.3** | **729** | 0.06 | 673 | 0.3 |
| | 3 | 6,055 | 101.9 | 5.3 | **9.6** | **18.7** | **181** | 0.03 | 555 | 0.2 |
| `instant`, f66b026a | 1 | 4,320 | 132.4 | 4.0 | **33.4** | **75.2** | **768** | **0.51** | 781 | 0.2 |
| | 2 | 4,109 | 150.3 | 2.2 | 4.9 | **11.8** | **52.2** | 0.05 | 602 | 0.1 |
| | 3 | 4,015 | 153.8 | 2.2 | 4.9 | **11.9** | **53.1** | 0.04 | 537 | 0.1 |

The ratios of the median scores are 1.28, 1.68 and 0.72, and in the quiet round 1.44, 1.78 and 0.66. [An earlier series](speed-against-the-release.md) gave 1.68, 1.74 and 0.65.
Its commit was not run in turn with this one, so noise cannot be told from a real loss on `pipeline`.

In the last two runs of `instant`, most of the slowest seconds are 4 s apart. Whatever has that period is the first thing to look for, since the limits are missed by only 2 to 3 ms.

Then came these, at f66b026a:

| workload | score | ack p99 | commit p99 | stall, s | of a commit | memory, MB | disk | waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `commit-crash-scale` | 9,866 | 14.3 | 46.6 | 0.23 | 0.23 | 1,108 | 0.3 | 1.4, with the next two |
| `paused-owner` | 16,228 | 14.6 | 15.1 | 1.35 | 0.02 | 1,074 | 0.3 | |
| `slow-storage` | 18,084 | 13.6 | 27.0 | 0.04 | 0.03 | 759 | 0.6 | |
| `zone-loss` | 10,144 | **65.3** | **215** | **3.87** | 0.54 | 712 | 1.5 | 27 |
| seed 4 | 8,629 | 20.0 | 43.4 | **3.47** | 0.21 | 705 | 0.5 | 55 |
| seed 2 | 8,796 | 17.3 | 30.9 | **3.65** | 0.14 | 718 | 0.5 | 45 |

The zone's crash stalled appends for 1.4 to 1.7 s, and the longer stalls are all at its freeze. No fault had a fourth takeover, so these runs do not show that the first two shapes above are gone.

## Not measured

Time ran out before `zone-loss` on seeds 6 to 10, `failover`, a third pair of `balances`, more runs of Kafka, `bench-ceiling` on one and eight cores, `bench-overload`, `bench-commit`, and the comparison with the first version, 89b661b.
