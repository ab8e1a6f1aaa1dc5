# The final check of release 0.4.0

This is an independent check of [the promises](../docs/reference/promises.md) with [the audit](../testing/audit/README.md) and the simulator. The checker wrote none of the servers or clients. [The check of 0.2.0](check-of-0.2.0.md) came before it.

**It has made 151 runs on real processes with 1,754 faults, and 5,000 simulated ones. None found an event lost, repeated or reordered, or a wrong answer.** It is still to be repeated after the last fix.

| | before the freeze | after it |
| --- | --- | --- |
| runs on real processes | 151 | 0 |
| runs that failed | 17 | 0 |
| faults | 1,754 | 0 |
| of those, in random storms | 880 | 0 |
| in secure storms and scenarios | 1,056 | 0 |
| with Kafka's clients | 282 | 0 |
| with two containers on each host, and two threads or eight | 637 | 0 |
| events | 37,992,629 | 0 |
| simulated seeds | 5,000 | 0 |

## What failed

Each failure's record was kept until its cause was known. [The tests that were changed](changed-tests/audit-after-keepers.md) are listed apart.

| runs | failure | cause |
| --- | --- | --- |
| Three storms and three scenarios with Kafka's clients, at 1e2d5d67 | The group that copies a topic stood still for two minutes, mostly after hosts had restarted | **The store's:** [bug 2180](bugs/2180-librdkafka-aborts-after-a-hosts-restart.md), whose fix was then being written. In the one run that was traced, librdkafka was waiting for a broker that it had discarded. The first storm's client had also been fenced, and did not start again |
| `late-log-server`, twice | Nothing went on | **A weaker promise,** [by design](bugs/1831-two-of-three-servers-are-not-enough.md). The scenario now declares the lost server lost |
| The simulator's `redelivery`, seed 840003046 | A log server with a budget of 1 MB used 71 KB more | It fits what is left of [bug 2122](bugs/2122-keeper-outgrows-a-tiny-budget.md), and was not traced further |
| `s3`, twice, and the full storm of seed 40001 | Two clients of each made no progress in two minutes, while others did | Crowding. Four clusters and a compiler shared eight cores, moto answered 26 to 70 requests a second, and plain writes took one or two seconds in the storm. With fewer clusters beside it, `s3` went on within 30 s of each healing |
| `moved-disks` and `accepted-stale-registry`, twice each | A stall, and a backup that seemed to be empty | The tests'. One lacked `--moved-from`, and the other looked for plain bytes in compressed files |
| The storm of seed 40302 | `node wait` did not end | The test's. A zone's only log server was drained, and the runbook says that it then waits |
| The simulator's `init`, seed 840003035 | One zone had a quorum of a log | The test's: [bug 2371](bugs/2371-simulator-expects-a-zone-that-never-joined.md) |
| The unruly Python program, once in 34 runs | An exception ended it | The test's: [bug 2370](bugs/2370-unruly-test-needs-a-prompt-cluster.md) |

A scenario that stalls stops its stages at once, so three also reported output that was right but unfinished.
One more storm is left out. Its Python package was of an earlier unreleased build than its servers, and was refused before the first fault.

Two older failures were looked into.

- **`lost-site --seed 2 --faults 1`** had once failed since a log server stopped when its `mark` file was written over. Only the check of files' modification times did that, and b4683b7a had removed it on another branch. The seed passed four runs of four.
- **Secure `lost-zones`** had once failed on progress on a crowded machine. It passed here with the full load. Its cause is still only presumed.

In two storms, a static member of a Kafka group was fenced though no other process had its instance id. In the one that was traced, librdkafka had timed out its session, and went on sending heartbeats with an empty member id while the application was in a commit. The audit's client now starts again, as an application would.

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
- **`make audit` was never run as one command.** Its parts were, with fewer clusters side by side. 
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
| P1 to P3, P5 to P8, P12 | Held, with the exceptions that the list gives. P2 did not hold for librdkafka before the fix of bug 2180 |
| X1, X3 to X9, X14, X16, O1 to O4, O6 to O8, O12, O13, Z1, Z2, B2 to B4 | Held |
| Q1, Q6, Q11 to Q14 | Held |
| T2, T15, T25 | Held in the forms that the audit judges |
| S12, S16, S20, S22, S25, W16, W20, W22, T23, K9, C7, C10, E11, E12, L5, P10, X2, X10, X15, X18, X20, X21, X23, O5, O9 to O11, O14, Z4, B1, B10, B13, B14, Q2, Q7, Q8, Q10, Q17 | Held in the part that the audit has a rule for, except S16, whose scenario did not run |
| W17, T13, P4, P11, P23, P24 | Their aims are not met, as their rows say. What holds today was not judged |
| F8, S18, S19, S21, S23, S24, W10, T12, T17, T27, T30, T31, K3, K5 to K8, K10, K12 to K16, C3, C5, C11 to C14, L6 | Not judged |
| P9, P13 to P22, P25, P26, X11 to X13, X17, X19, X22, X24 to X27, O15 to O20, Z3, Z5, U1 to U4, B5 to B9, B11, B12, B15, Q3 to Q5, Q9, Q15, Q16 | Not judged |

No run met the open bugs that the list marks at S4, T18, P2, P3, P14, P15, P18, P24, O1, O11, B10 and B12, as far as the audit can see. They break those rows all the same.

The brief's five promises are S1 to S4 with F7, W1 and W2, W3, T1 to T3 with T7 and T15, and E1. Its three breakages are F10, F11 and E2. The store is narrower than the brief's words in F7, T2, T15, P11 and P23, as it was in 0.3.0.

## Promises that became weaker

This compares the list with that of 0.3.0, at 542beb5d. It has 26 new rows: S25, T31, K13 to K16, E12, B14, B15 and Q1 to Q17. The rows that are not named here are the same or stronger.

| rows | how | is it justified? | in the changelog? |
| --- | --- | --- | --- |
| P1 to P3 | Progress also needs most keepers. Logs wait for an operator if most of their machines go within 4 s and one stays away. With three log servers, two can be up and acknowledge nothing | Yes, since trusting etcd lost events in [bug 1740](bugs/1740-old-etcd-member-forks-the-cluster.md). It is the largest loss of availability, and a cluster of three feels it most | Yes |
| P2, E2 | Open bugs 2241 and 2122 break them. Both came with this release | No. Neither loses data | In the known issues. This check marked E2 |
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
| 132e393f, spread | `--light --threads 8`, dense | 40501, 40502 | 2 of 2 | 82 | 232,863 | Passed |
| 132e393f, spread | `--light --threads 8`, dense | 40503 | 0 of 1 | 36 | 143,793 | **Failed:** Progress |

| faults of the storms | before the freeze | after it |
| --- | --- | --- |
| Kills of hosts, controllers, log servers, machines or everything | 110 | 0 |
| Freezes and stutters | 113 | 0 |
| Partitions and cuts | 75 | 0 |
| Zones lost or cut off | 44 | 0 |
| A quorum of log servers lost | 23 | 0 |
| One member of etcd lost, or all | 44 | 0 |
| Disks wiped, old, damaged or full | 87 | 0 |
| Clocks that jump | 22 | 0 |
| Slow or failing storage | 44 | 0 |
| Drains, removals, rolling restarts, replaced disks and interrupted moves | 151 | 0 |
| Floods, choked networks and shortages of CPU | 167 | 0 |

### Scenarios

A scenario's faults are its harmful steps, such as each kill. A star marks a secure run.

| servers | flags | scenarios | faults | events | outcome |
| --- | --- | --- | --- | --- | --- |
| 1e2d5d67 | `--seed 40000 --python …` | 105 runs of 56 scenarios, 53 of them secure | 713 | 25,676,478 | Passed |
| 1e2d5d67 | `--seed 40000 --python …` | `accepted-stale-registry`, `accepted-stale-registry`\*, `late-log-server`, `late-log-server`\*, `moved-disks`, `moved-disks`\*, `s3`, `s3`\* | 49 | 2,995,784 | **Failed** |
| 1e2d5d67 | `--seed 40001 --slowdown 10`, Kafka | `forked-etcd`, `old-etcd-disks`, `old-etcd-disks`\* | 21 | 628,073 | **Failed** |
| 1e2d5d67 | `--seed 40001 --slowdown 10`, Kafka | `forked-etcd`\* | 12 | 94,031 | Passed |
| 7a29d2e1 | `--seed 40000 --slowdown 10` | `accepted-stale-registry`, `accepted-stale-registry`\*, `late-log-server`, `late-log-server`\*, `moved-disks`, `moved-disks`\* | 62 | 194,881 | Passed |
| a55e8217 | `--seed 40000` | `s3` | 13 | 1,354,191 | Passed |

### Lost sites

At 1e2d5d67, `lost-site --seed 2 --faults 1` passed four times.

### Simulated seeds

They ran in a debug build, with every assertion. Each thousand seeds from the first gave each scenario its first 50 to 250.

| build | first seed | `ledger` | `pipeline` | `redelivery` | `stateful` | `copies` | `restore` | `offline` | `offline-pipeline` | `init` | failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1e2d5d67 | 840001000 | 1,250 | 750 | 300 | 375 | 625 | 250 | 250 | 625 | 400 | 2 |
| a55e8217 | 840100000 | 0 | 0 | 0 | 0 | 125 | 0 | 50 | 0 | 0 | 0 |
