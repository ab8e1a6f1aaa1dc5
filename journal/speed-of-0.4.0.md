# The speed of 0.4.0

These are all the runs behind [the manual's figures](../docs/reference/performance.md). Unless it says otherwise, each was made on a quiet virtual machine with 32 AMD EPYC cores, with TLS and etcd, on a new seed, and after the machine's memory had been touched.
Every run verified every event, and none broke a promise. Latencies are in milliseconds, and missed limits are bold. `scripts/bench-summary` prints these figures from a report.

## Plain builds, before the fix

Release 0.3.0 (542beb5d) and 1e2d5d67 took turns, with their files on the disk.

| workload | build | score | servers' CPU, s | clients' CPU, s | ack p99 | commit p99 | end to end p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `instant` | 0.3.0 | 3,642; 3,754; 3,829 | 220; 213; 209 | 178; 170; 169 | 4.6; 4.8; 4.7 | **13.3; 12.6; 12.8** | **59; 55; 54** |
| | 1e2d5d67 | 2,867; 2,936; 3,053 | 279; 273; 262 | 164; 161; 157 | **9.4; 6.1; 5.8** | **16.8; 12.9; 12.3** | **64; 58; 56** |
| `ten-hosts` | 0.3.0 | 8,644; 9,155; 9,232 | 187; 177; 176 | 154; 143; 143 | 13.6; 13.4; 13.5 | 19; 18; 19 | 29,400 |
| | 1e2d5d67 | 8,126; 9,354; 9,133 | 199; 173; 177 | 142; 126; 127 | **68**; 13.5; 13.5 | 61; 19; 19 | 29,500 |

`instant` had lost 22% of its score, because [hosts took too many threads](shards.md#too-many-threads-for-short-commits). With that fixed (d06d0c5d), three runs on another such machine scored 3,517, 3,543 and 3,607, with ack p99s of **8.0**, 4.8 and **5.03**. Other tenants disturbed the first.
The one miss of `ten-hosts` was not traced. Its late writes fell in seconds 17 to 22 and 42, and commits were as late then, as in [the disk's slow spells](zone-at-the-peak.md).
On both workloads etcd takes 3 to 6 s more CPU than it did, which is 2 to 3% of the score. That was not traced either.

## Guided builds

The builds took turns on one machine, with their files on the disk unless it says otherwise. 0.4.0 is def0e2ab, and 0.3.0 is 542beb5d. The baseline is 89b661b, which has neither a profile nor TLS. Kafka 4.4 had no fsync or TLS, and was set for latency.
Time ran out in the third round, so some rows have fewer than three runs.

| workload | build | score | servers' CPU, s | clients' CPU, s | ack p99 | commit p99 | passed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `pipeline` | 0.4.0 | 24,387; 23,499; 25,275 | 98; 102; 95 | 123; 127; 119 | 13.7; 14.3; 14.1 | 12; 7; 13 | all |
| | 0.3.0 | 22,385; 21,588; 21,454 | 107; 111; 112 | 155; 159; 156 | **75; 79; 63** | 54; 70; 59 | none |
| | the baseline | 14,954; 14,991; 14,280 | 161; 160; 168 | 169; 164; 175 | **98; 26; 97** | **624**; 206; **366** | none |
| | Kafka | 3,759; 3,733; 3,688 | 639; 643; 650 | 834; 849; 786 | **249; 174; 255** | **1,091; 999; 572** | none |
| | 0.4.0 with Kafka's clients, without TLS or etcd | 9,570 | 251 | 701 | **182** | **423** | no |
| `ten-hosts` | 0.4.0 | 9,476; 9,687 | 171; 167 | 123; 120 | 13.5; 13.6 | 20; 20 | both |
| | 0.3.0 | 9,626; 9,574; 10,012 | 168; 169; 162 | 150; 151; 143 | 13.4; 13.7; 13.6 | 19; 20; 19 | all |
| `instant` | 0.4.0 | 3,948; 4,135 | 202; 193 | 140; 130 | **5.4; 5.9** | **12.3; 12.4** | neither |
| | 0.3.0 | 3,746; 3,888 | 214; 206 | 181; 173 | **6.4; 5.4** | **16.9; 13.4** | neither |
| `pipeline` at load factor 4, in memory | 0.4.0 | 20,779 | 462 | 361 | 13.1 | 12 | yes |
| `fenwick-dense` at 0.5, in memory | 0.4.0 | 13,560 | 310 | 284 | 16.7 | 28 | yes |
| the same at 0.75 | 0.4.0 | 15,478 | 407 | 380 | **29.2** | 48 | no |

`instant` also missed its 50 ms end to end, with 56 and 55 ms against 0.3.0's 67 and 57. Its ack p99.9 is worse, at 18 ms against 11 to 12, [for the snapshots](shards.md#too-many-threads-for-short-commits).

| target | result |
| --- | --- |
| `pipeline` scores 1.6 times as much as 0.3.0 | **1.13** times, by the medians. That is 1.63 times the baseline, and 6.5 times Kafka |
| `ten-hosts` scores twice as much | **no gain** |
| `instant` scores no less, and meets its limits | 6% more, but it **misses three limits,** as 0.3.0 does |
| `pipeline` passes at load factor 4, with a score of 45,000 | it passed, with **20,779** |
| `fenwick-dense` passes | only at **half** its load. The full load was not run again |
| clients use 60% of 0.3.0's CPU | **79%** on `pipeline`, and **81%** on `ten-hosts` |

### What bears on the comparison

- **0.3.0's profile [named none of its own functions](guided-build.md),** and 0.4.0's is fresh. With plain builds the gain on `pipeline` [was 7%](speed-against-the-release.md#release-030-against-9f48b3b0), so about half of the 13% may be the profile's. It was trained on `ten-hosts` and `instant`, but not on `pipeline`.
- **Each build ran its own benchmark.** 0.4.0's makes its first writers before time 0, which takes their start out of the first second's latencies, and it uses fewer threads. So part of the clients' gain is the benchmark's.
  Its terminals wake in steps only above 128,000 events a second on this machine. That concerns the last three rows, and no comparison.
- **The late writes of 0.3.0 and the baseline are no evidence for 0.4.0.** They came in the second half of each run, and look like [the disk's slow spells](zone-at-the-peak.md). 0.3.0 had passed two runs of three on another machine. They were not traced.
- During each of Kafka's runs the virtual cores waited 66 to 90 s for real ones, during the run with its clients 18 s, and during 0.3.0's first of `instant` 10 s. No other run waited over 7 s.

## Faults

All passed. They had plain builds, and their files in memory. The first run of the first three had 1e2d5d67 and the whole machine. The others had d06d0c5d and 16 cores, beside another of these workloads on the other 16.
In the first round of the two zone workloads on 16 cores, the virtual cores waited 399 s for real ones. `zone-at-peak` then passed by only 0.2 ms.

| workload | seeds | stall, s | a commit's stall, s | ack p99 | ack p99.9 | commit p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `zone-at-peak` | 1505; 862; 3881; 16805 | 0.67; 0.86; 0.68; 0.76 | 0.48; 0.86; 0.51; 0.63 | 15.1; 24.8; 15.8; 15.5 | 50; 98; 55; 32 | 26; 53; 31; 27 |
| `zone-loss` | 13589; 5755; 21976; 15069 | 0.61; 0.81; 0.70; 0.67 | 0.55; 0.59; 0.59; 0.42 | 13.4; 20.6; 13.8; 13.7 | 85; 78; 46; 39 | 21; 41; 26; 24 |
| `fast-failover` | 14619; 22002; 11227; 5047 | 0.48; 0.50; 0.58; 0.53 | 0.21; 0.29; 0.26; 0.24 | 12.4; 13.1; 12.7; 12.8 | 14; 17; 15; 15 | 17; 18; 17; 18 |
| `commit-crash-scale` | 14853; 22045; 27606 | 0.22; 0.19; 0.20 | 0.20; 0.17; 0.12 | 13.6; 13.0; 12.9 | 24; 24; 21 | 47; 45; 44 |
| `paused-owner` | 10727; 21104; 31798 | 1.13; 1.14; 1.13 | 0.04; 0.07; 0.01 | 13.9; 13.8; 13.3 | 22; 20; 18 | 15; 8; 7 |
| `slow-storage` | 12700; 6473; 26567 | 0.05; 0.06; 0.06 | 0.03; 0.03; 0.05 | 13.3; 13.3; 13.1 | 22; 24; 16 | 29; 27; 32 |

- A zone's loss meets the aim of 1 s. A host's misses the aim of 0.5 s, by up to 0.08 s.
- The stall of `paused-owner` is that of clients which the workload cuts off for 1 s. After each freeze, that second's p99 was 0.37 to 0.41 s.
- `slow-storage` does not count its outage. During that, writes waited about 29 s, and one commit 35 s.
- None was repeated on the disk, [which cannot sustain](zone-at-the-peak.md) `zone-at-peak`. Nor was that run with a zone that is cut off.

**With its servers confined to six cores, `zone-at-peak` failed** in its one run (a55e8217, seed 21844). They used about four. The ack p99 was **171** ms, the commit p99 **475** ms and the stall **1.53** s. It kept up, and every event was verified.
That run was not on a quiet machine: it had a higher priority than some 150 other runnable threads. So it does not show how much of the miss is the store's.
