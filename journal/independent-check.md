# The check of release 0.2.0

This is the first of two independent checks of [the promises](../docs/reference/promises.md) with [the audit](../testing/audit/README.md). The checker wrote none of the servers or clients, apart from the fix of bug 300.
[The check of release 0.1.0](promises-checked.md) came before it, and [the final check](check-of-0.2.0.md) after it.

**It judged 26 runs, with 550 faults and 33,213,384 events. No event was lost, repeated or reordered, and no answer was wrong.**
Of the faults, 347 were on secure clusters and 114 were overloads. The aim of 2,000 faults was missed by far.
**Only three runs passed.** Of the others, 21 failed by a lack of progress, and two were cut short.

## What it found

| runs | failure | cause |
| --- | --- | --- |
| 9 | `node wait` did not return | The store's: [bug 300](bugs/300-no-return-to-a-busy-host.md). It is fixed, and no run met it afterwards |
| 5 | A client with 200 writers stored nothing for minutes | The client's: [bug 301](bugs/301-stale-writers-end-one-by-one.md), which has been fixed since |
| 3 | Many actors stalled before the first fault | The machine's. The kernel shared CPU by session, so four clusters in one session had about 1.3 cores in all |
| 1 | A hasty administrator completed nothing | Probably the machine's. Its errors were missed deadlines and broken connections, with a quarter of the CPU that the load needs |
| 2 | A reader from the head took over two minutes | Probably the machine's. Both came just after the cores fell from 24 to 10, on streams with 1,000 scales. At seed 9220 the record shows it reading steadily |
| 1 | The accountant did not see its stage catch up | Not traced. Every balance that it saw was right, and it went on after the hosts restarted |

## What the audit lacked

| gap | what it has now |
| --- | --- |
| No fault was an overload | Floods, limits on packets, and one core for all nodes |
| A zone was healed before progress was required | The scenario `lost-zones` |
| Nothing read a compacted stream, set a timer or joined two streams | The light load has all three, and commits state every 5 to 40 ms |
| A terminal seldom had two datagrams on their way during a scale or a move | Brisk terminals, and the clients' own counts in the verdict |
| Every round began on a cluster that had recovered | `--progress-every` |
| A storm's final read could come from an owner's memory | A light storm ends by killing every owner |

Three bugs were then planted in one build of the client, and one storm of two faults caught them all, at seed 9501. A first try of that unoptimized build overflowed a stack before any fault. Neither is counted above.

| planted bug | what broke |
| --- | --- |
| A lone write counts as saved when its segment answers that it is sealed | `Saved` 1,346 times, and `NoGaps` |
| A timer sometimes stays after it has fired | `AsDocumented(Timers)` 13 times |
| A reader drops the tombstones of a stream's compacted part | `AsDocumented(Compaction)` 18 times |

## The runs

All had release builds and no Python. They shared 24 cores, and later 10, with other work, at a load of 60 to 270. A cluster got about one core.
Events are those in the final read. The kill that ends a light storm is not counted.

| `anabranch-audit run`, or a scenario | servers | security | faults | events | outcome |
| --- | --- | --- | --- | --- | --- |
| `--seed 2 --faults 6 --overloads 0` | 133446e1 | on | 0 | 213,310 | **Progress:** starved before its first fault |
| `--seed 9001 --faults 42 --overloads 0` | 133446e1 | on | 0 | 168,170 | **Progress:** starved before its first fault |
| `--seed 9004 --faults 42 --overloads 0` | 133446e1 | on | 0 | 223,752 | **Progress:** starved before its first fault |
| `--seed 9003 --faults 42 --overloads 0` | 133446e1 | off | 10 | 1,171,601 | **Progress:** bug 300 |
| `--light --seed 9102 --faults 28 --overloads 8` | 133446e1 | off | 46 | 2,515,746 | Passed |
| `--light --seed 9100 --faults 28 --overloads 8` | 133446e1 | on | 37 | 3,104,784 | **Progress:** bug 300 |
| `--light --seed 9105 --faults 28 --overloads 8` | 133446e1 | off | 21 | 2,839,868 | **Progress:** bug 300 |
| `--light --seed 9109 --faults 28 --overloads 8` | 133446e1 | on | 15 | 893,688 | **Progress:** bug 300 |
| `--light --seed 9250 --faults 42 --overloads 12` | 133446e1 | on | 29 | 2,148,100 | **Progress:** bug 300 |
| `--light --seed 9251 --faults 42 --overloads 12` | 133446e1 | on | 7 | 686,422 | **Progress:** bug 300 |
| `--light --seed 9260 --faults 42 --overloads 12` | 133446e1 | on | 18 | 1,284,960 | **Progress:** bug 300 |
| `--light --seed 9261 --faults 42 --overloads 12` | 133446e1 | off | 5 | 715,004 | **Progress:** bug 300 |
| `--light --seed 9240 --faults 42 --overloads 12` | 133446e1 | off | 34 | 1,811,909 | **Progress:** bug 301 |
| `--light --seed 9220 --faults 42 --overloads 12` | 133446e1 | on | 37 | 2,330,602 | **Progress:** a slow reader from the head |
| `--light --seed 9262 --faults 42 --overloads 12` | 133446e1 | on | 48 | 3,024,928 | **Progress:** a slow reader from the head |
| `--seed 2 --faults 6` | f37d02fb | on | 2 | 516,035 | **Progress:** a starved hasty administrator |
| `--light --seed 9240 --faults 8 --failover-faults 0 --overloads 24` | f37d02fb | off | 21 | 980,708 | **Progress:** bug 301. Run to trace it |
| `--light --seed 9240 --faults 8 --failover-faults 0 --overloads 24` | f37d02fb | off | 21 | 724,372 | **Progress:** bug 301. Run again, to watch its streams |
| `--light --seed 9420 --faults 42 --failover-faults 9 --overloads 14 --slowdown 5 --progress-every 3` | f37d02fb | off | 29 | 861,921 | **Progress:** bug 301 |
| `--light --seed 9440 --faults 42 --failover-faults 9 --overloads 14 --slowdown 5 --progress-every 3` | f37d02fb | on | 26 | 875,341 | **Progress:** bug 301 for 107 s, and then cut short |
| `--light --seed 9430 --faults 42 --failover-faults 9 --overloads 14 --slowdown 5 --progress-every 3` | f37d02fb | on | 11 | 647,091 | **Progress:** the accountant. Not traced |
| `--light --seed 9400 --faults 42 --failover-faults 9 --overloads 14 --slowdown 5 --progress-every 3` | f37d02fb | on | 47 | 1,068,371 | Cut short by the checker, which counts as a failure of progress |
| `--light --seed 9410 --faults 42 --failover-faults 9 --overloads 14 --slowdown 5 --progress-every 3` | f37d02fb | on | 53 | 995,655 | Cut short by the checker, which counts as a failure of progress |
| `lost-zones`, seed 9300 | 133446e1 | off | 16 | 1,213,970 | Passed |
| `lost-zones`, seed 9300 | 133446e1 | on | 1 | 623,242 | **Progress:** bug 300. The scenario then stopped its stages, whose output was right but unfinished |
| `lost-zones`, seed 9300 | f37d02fb | on | 16 | 1,573,834 | Passed |
| `--seed 2 --faults 6` | f37d02fb | on | | | Run again when the machine was less busy. Stopped for lack of time, and not judged |

A run was cut short by pausing its load for two minutes, so that it went on to its final read.

## Each promise

*Not checked* means by these runs. Many such rows have a scenario of the audit or a test of their own.

| rows | outcome |
| --- | --- |
| F1 to F7, F12, S1, S2, S4 to S8, W1 to W6, T1, T3 to T11, T20 to T22, T26, T28, K1, K2, K4, K11, C1, C2, C4, C6, C8, C9, E1 to E5, P8, P12 | Held in the light storms. No disk failed a sync, and no power was cut |
| T2, T15 | Held in the forms that the audit judges. Their literal forms are not met, by design |
| S9, S10, W7, W8, W11 to W14, W16, W18, W19, T16, K9, C7, C10, E8, L1 to L3, L5, L7 to L9, X2, X4 to X8, O1 to O3, O6 | Held in part. Most need the full load, which got only 12 faults |
| Z1, Z2, Z4 | Held in one scenario, with security and without. Zones were not added to a running cluster |
| P2 | **Broken by bug 300,** which is fixed |
| P1, E10 | **Broken by bug 301,** whose warning also names the wrong cause |
| F8 to F11, S3, S11 to S23, W9, W10, W15, W17, W20 to W22, T12 to T14, T17 to T19, T23 to T25, T27, T29 | Not checked |
| K3, K5 to K8, K10, K12, C3, C5, C11 to C14, E6, E7, E9, E11, L4, L6, L10 | Not checked |
| P3 to P7, P9 to P11, P13 to P26, X1, X3, X9 to X27, O4, O5, O7 to O20, Z3, Z5 | Not checked |
| U1 to U4, B1 to B11, R1 to R3 | Not checked. The audit's `rolling-upgrade`, `lost-site` and `lost-registry` aim at them, and were not run |
