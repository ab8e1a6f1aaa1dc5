# The final check of release 0.4.0

This is an independent check of [the promises](../docs/reference/promises.md) with [the audit](../testing/audit/README.md) and the simulator. The checker wrote none of the servers or clients. [The check of 0.2.0](check-of-0.2.0.md) came before it.

**It made 236 runs on real processes with 2,813 faults, and 25,010 simulated ones. None found an event lost, repeated or reordered. One simulated seed gave a wrong answer, [bug 2373](bugs/2373-copys-client-writes-to-the-original.md), which is open.** Others failed on progress, and two of those causes are open too.
The servers and clients were *frozen* at a55e8217, after which only the command's import of CSV and two messages changed. **1,031 of the faults and 20,110 of the seeds came after that.**

| | before the freeze | after it |
| --- | --- | --- |
| runs on real processes | 151 | 85 |
| runs that failed | 17 | 5 |
| faults | 1,782 | 1,031 |
| of those, in random storms | 921 | 453 |
| in secure storms and scenarios | 1,097 | 522 |
| with Kafka's clients | 282 | 294 |
| with two containers on each host, and two threads or eight | 678 | 501 |
| events | 36,751,334 | 15,824,083 |
| simulated seeds | 4,900 | 20,110 |

## What failed

[The tests that were changed](changed-tests/audit-after-keepers.md) are listed apart.

| runs | failure | cause |
| --- | --- | --- |
| The simulator's `copies`, seed 840210008 | An event that was written to a running copy was in the original | **The store's, open, and a wrong answer:** [bug 2373](bugs/2373-copys-client-writes-to-the-original.md) |
| Three storms and three scenarios with Kafka's clients, at 1e2d5d67 | The group that copies a topic stood still for two minutes, mostly after hosts had restarted | **The store's:** [bug 2180](bugs/2180-librdkafka-aborts-after-a-hosts-restart.md), whose fix was then being written. In the one run that was traced, librdkafka was waiting for a broker that it had discarded. The first storm's client had also been fenced, and did not start again |
| Two storms of four, and three runs of nine of the scenarios of etcd, with Kafka's clients, at a55e8217 | The same, after hosts had restarted within seconds of each other | **The store's, and open:** [what is left of that bug](bugs/2180-librdkafka-aborts-after-a-hosts-restart.md#what-was-left). Two were traced to a `send_offsets_to_transaction` that never returned. Restarting the producer ends it |
| The simulator's `restore`, seed 840101003 | No backup in 150 s | **The store's, and open:** [bug 2372](bugs/2372-slow-backup-of-tiny-blocks.md) |
| `late-log-server`, twice | Nothing went on | **A weaker promise,** [by design](bugs/1831-two-of-three-servers-are-not-enough.md). The scenario now declares the lost server lost |
| The simulator's `redelivery`, seed 840003046 | A log server with a budget of 1 MB used 71 KB more | It fits what is left of [bug 2122](bugs/2122-keeper-outgrows-a-tiny-budget.md), and was not traced further |
| `s3`, twice, and the full storm of seed 40001 | Two clients of each made no progress in two minutes, while others did | Crowding. Four clusters and a compiler shared eight cores, moto answered 26 to 70 requests a second, and plain writes took one or two seconds in the storm. With less beside them, and at a55e8217, the same seeds passed: `s3` went on within 30 s of each healing. That is evidence for the cause, and no proof |
| `moved-disks` and `accepted-stale-registry`, twice each | A stall, and a backup that seemed to be empty | The tests'. One lacked `--moved-from`, and the other looked for plain bytes in compressed files |
| The storms of seeds 40302 and 40503 | `node wait` did not end | The test's. A zone's only log server was drained, and the runbook says that it then waits. Both pass with the mended test |
| The simulator's `init`, at seeds 840003035, 840100079, 840106060 and 840107065 | One zone had a quorum of a log | The test's: [bug 2371](bugs/2371-simulator-expects-a-zone-that-never-joined.md). Each passes with the mended test |
| The unruly Python program, once in 34 runs | An exception ended it | The test's: [bug 2370](bugs/2370-unruly-test-needs-a-prompt-cluster.md) |

A scenario that stalls stops its stages at once, so those with Kafka's clients also reported output that was right but unfinished.
Two more storms are left out. Their clients and servers were of different unreleased builds, and refused each other before the first fault. So are four scenarios that were started by mistake. The checker killed the nodes of one and stopped another, and the other two left no record of a failure.

Two older failures were looked into.

- **`lost-site --seed 2 --faults 1`** had once failed since a log server stopped when its `mark` file was written over. Only the check of files' modification times did that, and b4683b7a had removed it on another branch. The seed passed four runs of four.
- **Secure `lost-zones`** had once failed on progress on a crowded machine. It passed here with the full load. Its cause is still only presumed.

In several storms, a static member of a Kafka group was fenced though no other process had its instance id. In the one that was traced, librdkafka had timed out its session, and went on sending heartbeats with an empty member id while the application was in a commit. The audit's client now starts again, as an application would.

## What the audit gained

| gap | now |
| --- | --- |
| No client used Kafka's protocol | `--kafka-python` adds producers, transactions, a follower, offsets and an exactly-once group to any run |
| Hosts had one or two threads | `--threads` gives them more |
| A keeper's note in shared memory outlasted every fault, even a power cut, so no keeper ever rebooted with its disk | Power cuts lose the note, and `--reboots` makes every kill do so |
| Only all of etcd went back, and never one member | The scenarios `old-etcd-disks` and `forked-etcd` |

A host under a small load runs all its shards on one thread. So the storms marked *spread* used a debug build of 132e393f, with every assertion, in which `ONE_THREAD_UP_TO` was 0.02, the loads for each thread 0.015, and `LEAST_MOVED_LOAD` 0.002.

## What it cannot show

- **Most storms had a small load and overlapping faults,** to get many faults from eight cores. A race that needs more could be missed.
- **`make audit` was never run as one command.** Its parts were, with fewer clusters side by side. Of its seven storms, one of each load ran to a pass as it has them. Every older scenario ran with the full load before the freeze, and at a tenth of it afterwards, mostly in only one of the two modes of security. **As it now stands it can fail,** since its storms with Kafka's clients can meet bug 2180.
- **It timed nothing.** Progress means that every client went on within two minutes of a healing. Its etcd has the default timeouts.
- **Kafka's only client was librdkafka,** so the newer protocol of transactions was not used, and no call of Kafka's was copied and delivered late.
- `forked-etcd` does not prove that the members answered from different data.
- The upgrades' scenarios and `other-build` did not run.

## Each promise

*Held* means that runs put it to the test and did not break it. *Not judged* means by the audit, and most such rows have tests of their own.

| rows | outcome |
| --- | --- |
| F1 to F7, F9 to F12 | Held, with three copies and five, up to twelve hosts, power cuts, failing syncs, and S3 from MinIO and moto |
| S1 to S11, S13 to S15, W1 to W9, W11 to W15, W18, W19, W21 | Held |
| T1, T3 to T11, T14, T16, T18 to T22, T24, T26, T28, T29 | Held |
| K1, K2, K4, K11, C1, C2, C4, C6, C8, C9, E1 to E10, L1 to L4, L7 to L10 | Held, but for E2 at one simulated seed |
| P1 to P3, P5 to P8, P12 | Held, with the exceptions that the list gives. **P2 did not hold for librdkafka** |
| X1, X3 to X9, X14, X16, O1 to O4, O6 to O8, O12, O13, Z1, Z2, B2 to B4 | Held |
| Q1, Q6, Q11 to Q14 | Held |
| T2, T15, T25 | Held in the forms that the audit judges |
| S22 | **Broken** at one simulated seed. The audit's scenarios of copies passed |
| S12, S16, S20, S25, W16, W20, W22, T23, K9, C7, C10, E11, E12, L5, P10, X2, X10, X15, X18, X20, X21, X23, O5, O9 to O11, O14, Z4, B1, B10, B13, B14, Q2, Q7, Q8, Q10, Q17 | Held in the part that the audit has a rule for, except S16, whose scenario did not run |
| W17, T13, P4, P11, P23, P24 | Their aims are not met, as their rows say. What holds today was not judged |
| F8, S18, S19, S21, S23, S24, W10, T12, T17, T27, T30, T31, K3, K5 to K8, K10, K12 to K16, C3, C5, C11 to C14, L6 | Not judged |
| P9, P13 to P22, P25, P26, X11 to X13, X17, X19, X22, X24 to X27, O15 to O20, Z3, Z5, U1 to U4, B5 to B9, B11, B12, B15, Q3 to Q5, Q9, Q15, Q16 | Not judged |

The list marks the rows that open bugs break. Runs met four of those bugs: 2122, 2180, 2372 and 2373.

The brief's five promises are S1 to S4 with F7, W1 and W2, W3, T1 to T3 with T7 and T15, and E1. Its three breakages are F10, F11 and E2. The store is narrower than the brief's words in F7, T2, T15, P11 and P23, as it was in 0.3.0.

## Promises that became weaker

This compares the list with that of 0.3.0, at 542beb5d. It has 26 new rows: S25, T31, K13 to K16, E12, B14, B15 and Q1 to Q17. The rows that are not named here are the same or stronger.

| rows | how | is it justified? | in the changelog? |
| --- | --- | --- | --- |
| P1 to P3 | Progress also needs most keepers. Logs wait for an operator if most of their machines go within 4 s and one stays away. With three log servers, two can be up and acknowledge nothing | Yes, since trusting etcd lost events in [bug 1740](bugs/1740-old-etcd-member-forks-the-cluster.md). It is the largest loss of availability, and a cluster of three feels it most | Yes |
| P2, E2 | Open bugs 2241 and 2122 break them, and came with this release's scrubbing and keepers | No, though neither loses data | In the known issues |
| P23 | [Bug 2550](bugs/2550-slow-hosts-stay-behind.md): on 80 slow machines this release recovers worse than 0.3.0 | No | In the known issues |
| O7 | A moved disk needs `--moved-from`, or else counts as lost | Yes, since it may be a snapshot | Yes. This check put it in the row |
| U2, U3 | The upgrade from 0.3.0 needs a stop, and has no way back. That release had promised rolling upgrades | It breaks a promise, for the keepers' sake | Yes |
| B3, B4 | After a restore, writers' names are locked and tokens suspended until an operator acts | Yes, since a replay could be skipped and a revoked token work | Yes |
| P22, K11 | A worker that holds the GIL, or pauses, loses its keys after `batch_timeout`. It kept them for any time | Yes, or a hung worker holds its keys for ever | Yes |
| T23, T24, T27 | Some programs that ran are now refused: work outside the batch's loop, a commit after a failed write, and dead letters for any exception | Yes, since each could commit a wrong result | Yes |
| Z3 | It allowed half a second, or 2 to 5 s with etcd's leader in the zone. It now says a second, with certain settings of etcd, and admits that heavy loads miss that | Weaker in the first case, and stronger in the second | The settings are |
| C7 | A read that starts past its cut can be refused | Yes, since it could lack a key | Yes |
| C12 | The words are the same, but a quiet stream's next pass can be a day away, so deleted values stay longer | A trade for CPU | Yes |
| C14 | A limit of age needs no force if it leaves a stopped group 30 days | A trade for ease. Such a group can then lose unread events, with an error | Yes |
| F8 | With `--believe-after`, an owner also goes on without the keepers | Yes, since that flag already accepts loss | No |
| F7, T17 | The rows now say that the minority is of one log's servers, and that places in positions count among the pieces | They state limits that the row had left out | Not needed |

## The runs

They ran on eight cores of a shared 32-core machine, ahead of the builds and tests that also used those. *Dense* stands for `--faults 28 --failover-faults 5 --overloads 8 --at-once 12 --slowdown 36 --progress-every 6`, and *Kafka* for `--kafka-python … --threads 8`.

### Storms

| servers | `anabranch-audit run` | seeds | secure | faults | events | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 1e2d5d67 | `--python …` | 40001 | 1 of 1 | 32 | 4,043,354 | **Failed:** Progress |
| 1e2d5d67 | `--light`, dense | 40201 to 40205, 40301, 40303 to 40307 | 9 of 11 | 451 | 1,322,934 | Passed |
| 1e2d5d67 | `--light`, dense | 40302 | 0 of 1 | 30 | 130,694 | **Failed:** Progress |
| 1e2d5d67 | `--light --faults 10 --slowdown 16 --at-once 8`, Kafka | 40100 | 1 of 1 | 3 | 258,071 | **Failed:** Progress |
| 1e2d5d67 | `--light`, dense, Kafka | 40101, 40102 | 1 of 2 | 82 | 499,645 | **Failed:** Progress |
| 7a29d2e1 | `--light --reboots`, dense, Kafka | 40401 to 40404 | 2 of 4 | 164 | 679,970 | Passed |
| 132e393f, spread | `--light --threads 8`, dense | 40501, 40502, 40504 | 3 of 3 | 123 | 345,759 | Passed |
| 132e393f, spread | `--light --threads 8`, dense | 40503 | 0 of 1 | 36 | 143,793 | **Failed:** Progress |
| a55e8217 | `--light --reboots`, dense, Kafka | 40701, 40702 | 1 of 2 | 82 | 343,411 | Passed |
| a55e8217 | `--python …` | 40001 | 1 of 1 | 42 | 3,643,121 | Passed |
| a55e8217 | `--light` | 40800 | 0 of 1 | 42 | 3,136,814 | Passed |
| a55e8217 | `--light`, dense | 40302, 40503 | 0 of 2 | 82 | 214,372 | Passed |
| a55e8217 | `--light --reboots`, dense, Kafka | 41101, 41102 | 2 of 2 | 82 | 578,087 | **Failed:** Progress |
| a55e8217 | `--python … --slowdown 16 --at-once 8`, and otherwise dense | 41300 | 1 of 1 | 41 | 443,039 | Passed |
| a55e8217 | `--light --threads 8 --reboots`, dense | 41501, 41502 | 1 of 2 | 82 | 254,505 | Passed |

| faults of the storms | before the freeze | after it |
| --- | --- | --- |
| Kills of hosts, controllers, log servers, machines or everything | 115 | 55 |
| Freezes and stutters | 119 | 64 |
| Partitions and cuts | 78 | 43 |
| Zones lost or cut off | 46 | 22 |
| A quorum of log servers lost | 24 | 11 |
| One member of etcd lost, or all | 46 | 22 |
| Disks wiped, old, damaged or full | 91 | 44 |
| Clocks that jump | 23 | 11 |
| Slow or failing storage | 46 | 22 |
| Drains, removals, rolling restarts, replaced disks and interrupted moves | 158 | 79 |
| Floods, choked networks and shortages of CPU | 175 | 80 |

### Scenarios

A scenario's faults are its harmful steps, such as each kill. A star marks a secure run.

| servers | flags | scenarios | faults | events | outcome |
| --- | --- | --- | --- | --- | --- |
| 1e2d5d67 | `--seed 40000 --python …` | 105 runs of 56 scenarios, 53 of them secure | 713 | 25,676,478 | Passed |
| 1e2d5d67 | `--seed 40000 --python …` | `accepted-stale-registry`, `accepted-stale-registry`\*, `late-log-server`, `late-log-server`\*, `moved-disks`, `moved-disks`\*, `s3`, `s3`\* | 49 | 2,995,784 | **Failed** |
| 1e2d5d67 | `--seed 40001 --slowdown 10`, Kafka | `forked-etcd`, `old-etcd-disks`, `old-etcd-disks`\* | 21 | 628,073 | **Failed** |
| 1e2d5d67 | `--seed 40001 --slowdown 10`, Kafka | `forked-etcd`\* | 12 | 94,031 | Passed |
| 7a29d2e1 | `--seed 40000 --slowdown 10` | `accepted-stale-registry`, `accepted-stale-registry`\*, `late-log-server`, `late-log-server`\*, `moved-disks`, `moved-disks`\* | 62 | 194,881 | Passed |
| a55e8217 | `--seed 40000` | `s3`, `s3`\* | 26 | 2,744,059 | Passed |
| a55e8217 | `--seed 40002 --slowdown 10`, Kafka | `forked-etcd`, `old-etcd-disks`, `old-etcd-disks`\* | 50 | 358,610 | Passed |
| a55e8217 | `--seed 40002 --slowdown 10`, Kafka | `forked-etcd`\* | 12 | 232,547 | **Failed** |
| a55e8217 | `--seed 40002 --slowdown 10`, Kafka, traced | `forked-etcd`, `forked-etcd`\* | 24 | 217,536 | Passed |
| a55e8217 | seeds 40003 to 40005, `--slowdown 10`, Kafka, traced | `old-etcd-disks`, `old-etcd-disks` | 25 | 476,708 | **Failed** |
| a55e8217 | seeds 40003 to 40005, `--slowdown 10`, Kafka, traced | `old-etcd-disks` | 19 | 143,768 | Passed |
| a55e8217 | `--seed 41000 --slowdown 10`, most with `--python …` | 60 runs of 60 scenarios, 32 of them secure | 411 | 3,219,998 | Passed |

### Lost sites

At 1e2d5d67, `lost-site --seed 2 --faults 1` passed four times. At a55e8217, `lost-site --runs 3 --seed 41200` passed, with 67,536 deposits checked.

### Simulated seeds

They ran in debug builds, with every assertion. Each scenario took the first 20 to 460 seeds of each thousand. **The mix leans towards the cheap scenarios,** for want of CPU: a seed of `pipeline` or `redelivery` costs about ten of `ledger` or more.

| build | first seed | `ledger` | `pipeline` | `redelivery` | `stateful` | `copies` | `restore` | `offline` | `offline-pipeline` | `init` | failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1e2d5d67 | 840001000 | 1,250 | 750 | 375 | 375 | 625 | 250 | 250 | 625 | 400 | 2 |
| a55e8217 | 840100000 | 3,470 | 900 | 235 | 275 | 925 | 210 | 210 | 925 | 1,360 | 4 |
| d1ce113b | 840200000 | 6,750 | 0 | 0 | 0 | 2,150 | 0 | 0 | 0 | 2,700 | 1 |
