# The final check of release 0.2.0

This is the second independent check of [the promises](../docs/reference/promises.md) with [the audit](../testing/audit/README.md). [The first](independent-check.md) was starved of CPU, and left out most scenarios.
The checker wrote none of the servers or clients, apart from the fix of bug 340.

**It made 190 runs with 3,413 faults. None found an event lost, repeated or reordered, or a wrong answer.**
Two early runs failed, one by a stall and one by a limit on waits. From the *freeze* of the servers and clients at f66b026a on, all 103 runs passed, with 2,270 faults.
Two small fixes still followed the freeze: fc0771c2, to the choice of a successor among twelve hosts or more, and b2aeaa7f, to pruning and promoting backups. **Only 510 faults were made after the servers' last fix.**

| | before the freeze | at the freeze | after the servers' last fix |
| --- | --- | --- | --- |
| runs | 87 | 81 | 22 |
| runs that failed | 2 | 0 | 0 |
| faults | 1,143 | 1,760 | 510 |
| of those, in random storms | 635 | 1,428 | 405 |
| overloads in storms | 130 | 372 | 108 |
| faults in secure storms and scenarios | 683 | 1,068 | 337 |
| events in final reads | 8,790,072 | 6,129,792 | 1,859,976 |

## What it found

| run | failure | cause |
| --- | --- | --- |
| `last-hosts-apart` | Reads, cuts, scales and some commits stood still for two minutes. The run got no final read, so only its progress was judged | The store's: [bug 340](bugs/340-busy-hosts-stay-apart.md), which is fixed. In the first two runs that followed the fix, every client had gone on 41 and 43 s after the cut |
| `rolling-upgrade` | The longest wait of a write in each phase was 418 to 620 ms, where 250 are allowed. Every other rule held | Not settled. The cores were full, and fencing a log alone took up to 250 ms. But [quieter runs](rolling-upgrades.md#two-builds-under-load) have missed the limit too. It was not run again |

Bugs 300 and 340 were both moves that an overload forbade without a bound. One more such rule was found by reading, and no run met it.
A host that stays overloaded, and has also lost the registry, does not hand its containers over, so its log would in time fill.

The first check's seed 9240, which had met [bug 301](bugs/301-stale-writers-end-one-by-one.md) twice, passed with that bug's fix and the same flags.
Its untraced stall at seed 9430 did not recur, with the same faults, more CPU and a slightly smaller load.
In the old logs, that stage's workers timed out 13 times during the stall, and none of them reported a long wait. That suggests starved workers which lost their keys before they could commit, but does not prove it.

## What it cannot show

- **The load was small.** The cores were shared, so all runs but one had a `--slowdown`. Most storms stored a few hundred events a second. A race that needs more could be missed.
- **It did not time anything but the upgrade.** Progress means that every client went on within two minutes of a healing. After the freeze, the longest that took in a storm was 70 s.
- **Most faults overlapped.** So many struck a cluster that was down already, and a storm required progress only a few times.
- **A leader was seldom replaced for being sick.** No node counted that in 50 of the 55 storms, probably because a late leader on full cores passes for overloaded.
- **Each scenario ran only a few times.** Of the 62, 61 ran, with security and without it where they can, and 49 ran after the freeze. `other-build` did not run, and `rolling-upgrade` ran only with security.
- Python's package was built before the check began, so it lacked the clients' later fixes. The audit's clients were those of f66b026a from the freeze on.

## Each promise

*Held* means that runs put it to the test and did not break it. *Not checked* means by these runs, and most such rows have tests of their own.
A row counts as broken if [an open bug](../docs/reference/known-issues.md) breaks it, even though no run met that bug.

| rows | outcome |
| --- | --- |
| F1 to F7, F9 to F12 | Held, with three copies and five, up to twelve hosts, power cuts, failing syncs, and S3 from MinIO and moto |
| S1 to S11, S13 to S15 | Held |
| W1 to W9, W11 to W15, W18, W19, W21 | Held |
| T1, T3 to T11, T14, T16, T18 to T22, T24, T26, T28, T29 | Held |
| K1, K2, K4, K11, C1, C2, C4, C6, C8, C9 | Held |
| E1 to E10, L1 to L4, L7 to L10 | Held, though no group was reset |
| P5, P6, P8, P12 | Held |
| X1, X3 to X9, X14, X16, O1 to O4, O6 to O8, O12, O13, Z1, Z2 | Held |
| B2 to B4 | Held for each lost site |
| P1, P2, P7 | Held after the freeze. **Bug 340 had broken P1 and P7** |
| U2 to U4 | Held in one run before the freeze, **which missed its limit on waits.** Nodes went in one order, and the finalising was not interrupted |
| T2, T15 | Held in the forms that the audit judges. Their literal forms are not met, by design |
| T25 | Held with `txn commit --writes`. Without that it is not met, by design |
| W17, T13, P4, P11, P23, P24, B8 | **Not met in their literal forms,** as their rows say. What holds today was not checked |
| P3 | Held, but **bug 127 breaks it** |
| P14 to P16, P18, P25, Z3 | Not checked. **Bugs 67 and 236 break some of them,** and [the loss of a zone](../docs/reference/performance.md#figures) has stalled writers for longer |
| S12, S16, S20, S22, W16, W20, W22, T23, K9, C7, C10, E11, L5, P10, X2, X10, X15, X18, X20, X21, X23, O5, O9 to O11, O14, Z4, B1, B10 | Held in the part that the audit has a rule for |
| F8, S18, S19, S21, S23, S24, W10, T12, T17, T27, T30, K3, K5 to K8, K10, K12, C3, C5, C11 to C14, L6 | Not checked |
| P9, P13, P17, P19 to P22, P26, X11 to X13, X17, X19, X22, X24 to X27, O15 to O20, Z5, U1, B5 to B7, B9, B11, B12 | Not checked |

## Promises that became weaker

This compares the list with that of release 0.1.0, at 9ec11a6. The other rows that changed became stronger.

| rows | how | is it justified? | in the changelog? |
| --- | --- | --- | --- |
| W17, P4, P24 | The list had stated an older, stronger promise beside what holds. It was rewritten to state only what holds | No, since no row may be weakened to fit the system. The stronger words are back | Not needed, since the store has not changed |
| T13 | The same. A busy cluster now also puts a merge off by up to 200 ms | The stronger words are back. The delay is a trade for CPU, which a client can waive by waiting until its commit is readable | Yes |
| P23 | The note that only a quarter of the load had been shown was dropped | Only if each stage's output counts toward the 1.2 million. The note is back, and says so | Not needed |
| P1, P2, O1 | A new cluster waits for `anabranch init` | Yes. Otherwise an early backup of the registry passes for a new cluster, which was bug 73 | Yes |
| O11, P10 | After a power cut, older objects stay until an operator claims the storage | Yes. Otherwise a copy deletes the original's objects, which was bug 74 | Yes |
| P3 | Without the registry, appends go on only until the log is full | Yes. Release 0.1.0 did the same, and its README said so | Yes, under bug 113 |
| S1 | Compaction may remove an event | Yes, since only a stream that asks for it is compacted | Yes |
| S16 | Builds that are one release apart no longer refuse each other | Yes, since rolling upgrades need that | Yes |
| W20 | `--resume` refuses an input that it cannot compare | Yes. It used to skip changed lines in silence | Yes |
| P16 | Under load, only a gravely slow host loses its containers. In an idle cluster, silence takes 250 ms longer to find | Yes for the first, which was bug 100. The second is a trade for idle CPU | Yes. This check added the second |
| P17 | An overloaded host gets its containers back up to 30 s later | Yes, by the same bug | This check added it |
| P7 | Two overloaded hosts that cannot reach each other stall for 30 s, where it was 5 s | Only in part. They need not really be overloaded, as bug 340 explains | This check added it |
| P18 | The silent hosts of a lost zone are all relieved at once | Yes, or a zone's loss would not be survived quickly | Only as part of zones |

## The runs

All had release builds, on 7 cores of a shared 32-core machine, and on 10 for the last half hour. A run was started only when half a core or so was idle, but builds and other tests filled those cores at times.
The first column is the servers' commit. From seed 9240 on, the audit's own clients had the fix of bug 301.
Five starts are left out, which ended before any fault because the audit's program was the first check's unoptimized one with planted bugs.

A smaller load alone saved no CPU for each fault. Overlapping more faults did. Each figure is of one run.

| settings of a light storm | faults for each minute of one core |
| --- | --- |
| `--slowdown 5 --progress-every 3` | 3.1 |
| `--slowdown 16 --progress-every 3` | 3.1 |
| `--slowdown 16 --progress-every 4 --at-once 8`, with more overloads and fewer failover faults | 5.5 |
| `--slowdown 36 --progress-every 6 --at-once 12`, with about as many of those | 6.7 |

### Storms

Those without `--light` had the full load, with HTTP, Python and administrators.

| commit | `anabranch-audit run` | seeds | security | faults | events | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 9bc8c6d6 | `--light --slowdown 16 --progress-every 3` | 10001 | on | 42 | 293,454 | Passed |
| 9bc8c6d6 | `--slowdown 16 --progress-every 3 --python …` | 10002 | off | 42 | 453,430 | Passed |
| 9bc8c6d6 | `--slowdown 4 --progress-every 2 --python …` | 10003 | on | 42 | 1,541,890 | Passed |
| 9bc8c6d6 | `--light --faults 8 --failover-faults 0 --overloads 24` | 9240 | off | 32 | 431,417 | Passed. It had met bug 301 twice |
| 9bc8c6d6 | `--light --faults 28 --failover-faults 5 --overloads 8 --at-once 8 --slowdown 16 --progress-every 4` | 10004 | on | 41 | 191,832 | Passed |
| 9bc8c6d6 | `--light --faults 42 --failover-faults 9 --overloads 14 --slowdown 5 --progress-every 3` | 9430 | on | 65 | 890,585 | Passed. It had stalled in the first check |
| 9bc8c6d6 | `--light --faults 28 --failover-faults 4 --overloads 8 --at-once 12 --slowdown 36 --progress-every 6` | 10005 | off | 40 | 118,403 | Passed |
| 9bc8c6d6 | `--light --faults 56 --failover-faults 9 --overloads 16 --at-once 8 --slowdown 16 --progress-every 6` | 10006 | on | 81 | 459,459 | Passed |
| 9bc8c6d6 | `--light --faults 28 --failover-faults 4 --overloads 8 --at-once 8 --slowdown 16 --progress-every 6` | 10007, 10009 | on | 80 | 366,127 | Passed |
| 9bc8c6d6 | `--light --faults 28 --failover-faults 4 --overloads 8 --at-once 8 --slowdown 16 --progress-every 6` | 10008, 10020 | off | 80 | 394,373 | Passed |
| 3e7fa5fb | `--light --faults 28 --failover-faults 9 --overloads 8 --at-once 12 --slowdown 36 --progress-every 8` | 10021 | on | 45 | 136,527 | Passed |
| 3e7fa5fb | `--light --faults 28 --failover-faults 9 --overloads 8 --at-once 12 --slowdown 36 --progress-every 8` | 10023 | off | 45 | 153,045 | Passed |
| f66b026a | `--light --faults 28 --failover-faults 5 --overloads 12 --at-once 12 --slowdown 36 --progress-every 6` | 11000, 11003, 11005, 11006, 11008, 11011, 11012, 11014, 11015, 11017, 11018, 11021, 11023, 11024, 11026, 11027, 11029, 11030 | on | 810 | 2,186,254 | Passed |
| f66b026a | `--light --faults 28 --failover-faults 5 --overloads 12 --at-once 12 --slowdown 36 --progress-every 6` | 11001, 11004, 11007, 11010, 11013, 11016, 11019, 11022, 11025, 11028, 11031 | off | 495 | 1,375,038 | Passed |
| f66b026a | `--faults 28 --failover-faults 5 --overloads 8 --at-once 8 --slowdown 16 --progress-every 6 --python …` | 11002, 11009, 11020 | on | 123 | 1,170,777 | Passed |
| fc0771c2 | `--light --faults 28 --failover-faults 5 --overloads 12 --at-once 12 --slowdown 36 --progress-every 6` | 11032, 11033, 11035 | on | 135 | 417,098 | Passed |
| fc0771c2 | `--light --faults 28 --failover-faults 5 --overloads 12 --at-once 12 --slowdown 36 --progress-every 6` | 11034 | off | 45 | 144,133 | Passed |
| b2aeaa7f | `--light --faults 28 --failover-faults 5 --overloads 12 --at-once 12 --slowdown 36 --progress-every 6` | 11036, 11038, 11039 | on | 135 | 395,058 | Passed |
| b2aeaa7f | `--light --faults 28 --failover-faults 5 --overloads 12 --at-once 12 --slowdown 36 --progress-every 6` | 11037, 11040 | off | 90 | 273,593 | Passed |

### Scenarios

All had `--slowdown 10`. A scenario's faults are its harmful steps, such as each kill.

| commit | `anabranch-audit scenarios` | seed | security | faults | events | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 9bc8c6d6 | `accepted-stale-registry`, `applications`, `changing-leaders`, `commands`, `commit-without-hosts`, `contracts`, `doors`, `empty-disk-and-pause`, `empty-file-store`, `empty-folders`, `failing-disks`, `five-copies`, `host-without-registry`, `hostile-client`, `late-log-server`, `long-outage`, `lost-host`, `lost-relay`, `lost-zones`, `moved-disks`, `old-disk-and-pause`, `power-cuts`, `restored-registry`, `revocation`, `running-copy`, `short-reads`, `small-appends`, `stale-takeover`, `stranger`, `tampering`, `wide-commits` | 10000 | on | 249 | 1,188,077 | Passed |
| 9bc8c6d6 | `applications`, `damaged-disk-and-pause`, `drains`, `exposed-nodes`, `failed-writers`, `frozen-standbys`, `host-cannot-write-registry`, `large-event`, `late-appends`, `leader-cannot-write-registry`, `leader-without-registry`, `lost-log-server`, `lost-machines`, `lost-piece`, `lowered-budget`, `many-hosts`, `many-writers`, `minio`, `no-controller`, `old-disk-and-pause`, `old-storage`, `power-cuts`, `restored-copy`, `s3`, `shared-storage`, `slow-registry`, `stale-registry`, `total-power-cuts`, `unmounted-storage`, `unwitnessed-stale-registry`, `used-numbers` | 10000 | off | 190 | 1,279,501 | Passed |
| 9bc8c6d6 | `rolling-upgrade` | 10000 | on | 12 | 320,015 | **Failed:** waits of over 250 ms |
| 9bc8c6d6 | `last-hosts-apart` | 10000 | on | 2 | 0 | **Failed:** bug 340 |
| 3e7fa5fb | `last-hosts-apart`, `minio`, `total-power-cuts` | 10000 | on | 24 | 351,152 | Passed |
| 3e7fa5fb | `failing-disks`, `last-hosts-apart` | 10000 | off | 15 | 112,196 | Passed |
| f66b026a | `accepted-stale-registry`, `changing-leaders`, `commands`, `commit-without-hosts`, `contracts`, `empty-disk-and-pause`, `empty-file-store`, `empty-folders`, `five-copies`, `host-without-registry`, `late-log-server`, `long-outage`, `lost-host`, `lost-relay`, `lost-zones`, `moved-disks`, `restored-registry`, `running-copy`, `short-reads`, `small-appends`, `stale-takeover`, `stranger`, `wide-commits` | 10000 | off | 186 | 661,776 | Passed |
| f66b026a | `damaged-disk-and-pause`, `drains`, `failed-writers`, `frozen-standbys`, `large-event`, `late-appends`, `leader-without-registry`, `lost-log-server`, `lost-machines`, `lost-piece`, `lowered-budget`, `many-hosts`, `many-writers`, `no-controller`, `old-storage`, `restored-copy`, `s3`, `shared-storage`, `slow-registry`, `stale-registry`, `unmounted-storage`, `unwitnessed-stale-registry`, `used-numbers` | 10000 | on | 135 | 628,593 | Passed |
| fc0771c2 | `many-hosts` | 11200 | on | 10 | 180,652 | Passed |
| fc0771c2 | `many-hosts`, `total-power-cuts` | 11200 | off | 19 | 303,852 | Passed |
| b2aeaa7f | `accepted-stale-registry`, `five-copies`, `last-hosts-apart`, `old-disk-and-pause`, `running-copy`, `stale-takeover` | 11200 | on | 57 | 64,470 | Passed |
| b2aeaa7f | `unwitnessed-stale-registry` | 11200 | off | 8 | 0 | Passed |

### Lost sites

Each is one run of `anabranch-audit lost-site`.

| commit | seed | faults | restored | on hosts | the backup's age | deposits checked | outcome |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9bc8c6d6 | 10010 | 4 | in place | 1 | 1.3 s | 27,863 | Passed |
| 9bc8c6d6 | 10011 | 4 | in place | 2 | 2.7 s | 20,340 | Passed |
| 9bc8c6d6 | 10012 | 4 | in place | 5 | 0.8 s | 45,917 | Passed |
| 9bc8c6d6 | 10013 | 4 | by copying | 2 | 1.8 s | 14,469 | Passed |
| f66b026a | 11100 | 4 | in place | 4 | 11.1 s | 22,722 | Passed |
| f66b026a | 11101 | 3 | by copying | 5 | 1.1 s | 59,682 | Passed |
| f66b026a | 11102 | 4 | by copying | 3 | 0.4 s | 24,950 | Passed |
| b2aeaa7f | 11103 | 4 | by copying | 2 | 0.2 s | 16,042 | Passed |
| b2aeaa7f | 11104 | 3 | by copying | 5 | 0.4 s | 41,658 | Passed |
| b2aeaa7f | 11105 | 4 | in place | 2 | 0.8 s | 23,420 | Passed |
