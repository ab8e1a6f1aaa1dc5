# The audit's earlier runs

These came before [the check of release 0.1.0](promises-checked.md).
All ran on one machine of 32 cores. Up to 274dc29 they had the `dev` profile, and other work kept the load at 20 to 310. Every run is here, failed ones included, but for some that were made while 18 of the scenarios were being written, whose record was lost.
A storm's events are those in its final read. A scenario's are those that its load wrote, and its faults are its harmful steps, such as each kill.

## From 9471e84d to 26c8a529

All had a release build, and storms and `applications` had Python's clients. Commit 38bcc0bf was never merged: it is e2396c48 with the rule of bug 73 that makes new log servers wait. Those two had 8 cores, which a build shared for eight minutes.
Commit 26c8a529 had a wait for receipts, as a fix of [bug 74](bugs/74-copy-of-a-running-cluster.md), which these runs helped to undo. It had 18 cores, but other work shared ten of them and left under 5% idle for most of that time.
Scenarios had seeds from 55101 up. A number in brackets is how often one ran.

| commit | run | security | faults | events | outcome |
| --- | --- | --- | --- | --- | --- |
| 9471e84d | A storm, seed 5500003, with five copies | on | 35 | 2,350,056 | Passed |
| 9471e84d | A storm, seed 5500251, with five copies | off | 35 | 1,765,898 | Passed |
| 9471e84d | A storm, seed 5500006 | on | 35 | 2,213,357 | Passed |
| 9471e84d | `hostile-client`, seed 55122 | on | 7 | 121,594 | **Failed:** bug 100. A flooded host was found slow, with 4 to 6% of the cores idle |
| 9471e84d | `accepted-stale-registry`, `applications`, `failing-disks`, `five-copies`, `late-log-server`, `lost-log-server`, `many-hosts`, `moved-disks`, `no-controller`, `short-reads`, `slow-registry`, `stale-takeover`, `total-power-cuts`, `unwitnessed-stale-registry`, `wide-commits` | on | 151 | 4,576,524 | Passed |
| 9471e84d | `changing-leaders`, `empty-folders`, `five-copies`, `large-event`, `lost-machines`, `restored-registry`, `s3`, `stale-registry`, `stale-takeover`, `unwitnessed-stale-registry` | off | 97 | 1,916,709 | Passed |
| 38bcc0bf | A storm, seed 5500008 | off | 35 | 2,513,356 | Passed |
| 38bcc0bf | `slow-registry`, seed 55197 | on | 2 | 340,036 | Passed. To test that diagnosis, with the clients of 26c8a529. No patient client waited over 23 s |
| 38bcc0bf | `slow-registry`, seed 55274 | off | 2 | 453,224 | Passed. The same test, and 17 s |
| 38bcc0bf | `slow-registry`, seed 55501 | on | 2 | 466,161 | Passed. The same test, and 33 s |
| 38bcc0bf | `accepted-stale-registry`, `drains`, `failed-writers`, `late-log-server`, `long-outage`, `lost-log-server`, `lost-relay`, `restored-copy`, `stranger`, `unmounted-storage`, `used-numbers` | off | 56 | 676,601 | Passed |
| 38bcc0bf | `commands`, `commit-without-hosts`, `contracts`, `doors`, `empty-file-store`, `empty-folders`, `five-copies`, `lost-host`, `lost-piece`, `lowered-budget`, `many-writers`, `old-storage`, `other-build`, `revocation`, `running-copy`, `shared-storage`, `small-appends`, `stale-registry`, `stale-takeover`, `tampering`, `unwitnessed-stale-registry` | on | 129 | 1,845,768 | Passed |
| 26c8a529 | A storm of `--faults 104 --failover-faults 0`, seed 7051 | on | 58 | 0 | Stopped and not judged, since the code had changed. Nothing had failed |
| 26c8a529 | A storm, seed 8215 | on | 35 | 3,032,865 | Passed |
| 26c8a529 | A storm, seed 5600001 | off | 35 | 2,259,391 | Passed |
| 26c8a529 | A storm, seed 5600002 | on | 13 | 0 | Stopped and not judged, for the same reason |
| 26c8a529 | `slow-registry`, seed 55197 | on | 2 | 956,810 | **Failed:** `Progress`, by the wait for receipts. A patient worker waited 39 s for one commit, and then over 97 s in one write |
| 26c8a529 | `slow-registry`, seed 55274 | off | 2 | 1,144,865 | Passed, though a patient client waited 65 s |
| 26c8a529 | `slow-registry`, seed 55501 | on | 2 | 1,026,068 | Passed, though a patient client waited 63 s |
| 26c8a529 | `accepted-stale-registry`, `changing-leaders`, `commands`, `commit-without-hosts`, `contracts`, `damaged-disk-and-pause`, `doors`, `drains`, `empty-disk-and-pause`, `empty-folders`, `failed-writers`, `five-copies`, `frozen-standbys`, `hostile-client`, `large-event`, `late-appends`, `late-log-server`, `long-outage`, `lost-log-server`, `lost-machines`, `lost-piece`, `lost-relay`, `lowered-budget`, `many-writers`, `no-controller`, `old-disk-and-pause`, `other-build`, `restored-copy`, `restored-registry`, `revocation`, `running-copy`, `shared-storage`, `small-appends`, `stale-takeover`, `stranger`, `unmounted-storage`, `unwitnessed-stale-registry` | on | 231 | 2,153,128 | Passed |
| 26c8a529 | `exposed-nodes` | off | 0 | 0 | Passed |

That is 110 runs (8 of them storms), 964 faults (702 with security) and 29,812,411 events. Two failed, and two were stopped. No run that was judged lost, repeated or reordered an event.
In the failed `slow-registry`, `StagesExactlyOnce` reported 160 unfinished lanes. Each was right as far as it went.

## From 5479974 to 99013bb

All but one had servers from a release build of the commit that is named, on 12 cores of a machine whose other 20 were busy, with at most three clusters at once. Builds shared those cores, for two or three minutes each and at the lowest priority.
Two commits were not yet merged: b7bf3ed+ has the first fixes of bugs 113, 117 and 118, and 205eda8+ has the last of bug 118 and that of bug 132. Scenarios at 5479974 had a `dev` build of the audit. Storms and `applications` had Python's clients.
A storm's events are those in its final read. A scenario's are those that its load wrote, without its own requests, and its faults are its harmful steps, such as each kill. Scenarios had seeds from 44101 up, unless another is named.

| commit | run | security | faults | events | outcome |
| --- | --- | --- | --- | --- | --- |
| 5479974 | A storm of `--faults 104 --failover-faults 0`, seed 7051 | on | 54 | 5,908,193 | **Failed:** bug 110, though it had its first fix. A write waited over two minutes, and the stages did not catch up |
| 5479974 | A storm of `--faults 18`, seed 3310013 | on | 24 | 1,468,971 | Passed |
| 5479974 | A storm, seed 8215 | on | 35 | 3,013,145 | Passed |
| 5479974 | `exposed-nodes`, `total-power-cuts`, `five-copies`, `wide-commits`, `many-hosts`, `other-build`, `lowered-budget`, `running-copy`, `restored-copy` | off | 72 | 1,831,210 | Passed |
| 5479974 | `s3`, seed 44103 | off | 4 | 431,541 | **Failed:** `Progress`, by a fault of the new scenario. It ran moto under libfaketime, which left it about 22 requests a second |
| 5479974 | `commit-without-hosts`, `failed-writers`, `many-writers`, `stranger`, `shared-storage` | on | 25 | 218,486 | Passed |
| 5479974 | `lowered-budget`, seed 44105 | off | 1 | 5,590 | **Failed:** by a fault of the new scenario. It lowered 256 MB to 24, and log servers refused to start, as the guarantees say. It now starts at 64 MB |
| 5479974 | A storm of `--faults 12 --failover-faults 0`, seed 7051 | on | 12 | 894,415 | Passed. A `dev` build that also logged the parts of each snapshot, for the diagnosis of bug 110 |
| 5479974 | `large-event`, seed 44111 | off | 2 | 32,215 | Passed, though bug 117 was open. So it was given more load and larger events |
| 5479974 | `small-appends`, seed 44112 | off | 2 | 0 | Passed, though bug 113 was open. So it was given 128 segments in one container |
| 5479974 | `late-log-server`, seed 44113 | off | 1 | 10,268 | **Failed:** bug 119 |
| 5479974 | `large-event`, seed 44111 | off | 2 | 93,633 | Passed. Its three events waited about 50 s in all, so it does not show bug 117 |
| 5479974 | `small-appends`, seed 44112 | off | 1 | 0 | **Failed:** bug 113. Appends stopped after 496,000 |
| 5479974 | `s3`, seed 44103 | off | 13 | 753,897 | Passed, with moto on the true clock and nothing else changed |
| b7bf3ed+ | `small-appends`, seed 44112 | off | 2 | 0 | Passed, with the fix of bug 113 |
| b7bf3ed+ | `large-event`, `applications`, `stale-registry`, `empty-file-store`, `accepted-stale-registry`, `short-reads`, `used-numbers`, `frozen-standbys`, `lost-log-server`, `host-without-registry`, `slow-registry`, `last-hosts-apart`, `leader-without-registry`, `lost-relay`, `power-cuts`, `commands`, `damaged-disk-and-pause`, `empty-disk-and-pause`, `restored-registry`, `host-cannot-write-registry`, `leader-cannot-write-registry`, `leader-cannot-write-registry`, `leader-cannot-write-registry`, `leader-cannot-write-registry`, `leader-cannot-write-registry`, `leader-cannot-write-registry` | off | 120 | 7,555,516 | Passed |
| b7bf3ed+ | A storm of `--faults 104 --failover-faults 0`, seed 7051 | on | 57 | 3,428,258 | **Failed:** bug 132. Until then every healing took 12 s at most, and the stages kept up |
| b7bf3ed+ | `contracts`, `unmounted-storage`, `stale-takeover`, `unwitnessed-stale-registry`, `empty-folders`, `old-disk-and-pause`, `old-storage`, `long-outage`, `lost-host`, `changing-leaders`, `no-controller`, `late-appends`, `drains`, `moved-disks`, `lost-machines`, `lost-piece`, `failing-disks`, `doors`, `revocation`, `tampering` | on | 153 | 3,047,050 | Passed |
| b7bf3ed+ | `hostile-client`, seed 44156 | on | 7 | 121,063 | **Failed:** bug 100. A build left no core idle, and a host and two leaders were found slow |
| b7bf3ed+ | `leader-cannot-write-registry`, seed 44161 | off | 1 | 56,498 | **Failed:** bug 136. The other nine runs of it up to 659d726 were attempts to see that again |
| 0612f1d | `running-copy`, `restored-copy`, `s3` | on | 24 | 1,377,520 | Passed |
| 0612f1d | `shared-storage` | off | 2 | 47,525 | Passed |
| 659d726 | `leader-cannot-write-registry`, `leader-cannot-write-registry`, `leader-cannot-write-registry`, `host-cannot-write-registry`, `unmounted-storage`, `old-storage` | off | 11 | 2,390,625 | Passed |
| 659d726 | `used-numbers`, `total-power-cuts` | on | 22 | 623,820 | Passed |
| 659d726 | A storm, seed 4410001 | on | 35 | 2,006,256 | Passed |
| 659d726 | A storm, seed 4410003 | off | 35 | 1,870,946 | Passed |
| 17e46f5 | `late-log-server`, seed 44113 | off | 1 | 16,120 | Passed, with the fix of bug 119 |
| 17e46f5 | `late-log-server`, `stale-takeover`, `accepted-stale-registry`, `stale-registry`, `restored-registry`, `empty-folders`, `lost-log-server`, `five-copies`, `many-hosts`, `leader-without-registry`, `changing-leaders` | on | 72 | 1,561,795 | Passed |
| 17e46f5 | `unwitnessed-stale-registry`, `old-disk-and-pause`, `last-hosts-apart` | off | 19 | 124,828 | Passed |
| 17e46f5 | `hostile-client`, seed 21712 | on | 7 | 114,177 | Passed, with the fix of bug 100, while a build left few cores idle |
| 205eda8+ | A storm of `--faults 104 --failover-faults 0`, seed 7051 | on | 104 | 5,886,912 | Passed, for the first time. The longest healing took 38 s |
| 205eda8+ | `drains`, `long-outage`, `lost-host`, `frozen-standbys`, `no-controller`, `leader-cannot-write-registry`, `stranger`, `contracts`, `late-appends`, `lost-piece`, `commit-without-hosts`, `failed-writers`, `many-writers`, `empty-file-store`, `failing-disks`, `moved-disks`, `lost-machines`, `host-cannot-write-registry` | off | 129 | 3,944,582 | Passed |
| 205eda8+ | `slow-registry`, seed 44183 | on | 2 | 2,169,259 | **Failed:** bug 142. The stages took over two minutes to catch up |
| 205eda8+ | `host-without-registry`, `applications`, `commands`, `lost-relay`, `wide-commits`, `lowered-budget`, `small-appends`, `large-event`, `other-build`, `short-reads`, `power-cuts`, `damaged-disk-and-pause`, `empty-disk-and-pause` | on | 92 | 2,325,015 | Passed |
| 41bca45 | A storm, seed 4410010 | on | 35 | 2,368,848 | Passed |
| 41bca45 | A storm, seed 4410015 | off | 35 | 1,973,725 | Passed |
| 41bca45 | `leader-cannot-write-registry`, seed 44161 | off | 1 | 471,379 | Passed, with the fix of bug 136 |
| 41bca45 | `stale-takeover`, `accepted-stale-registry`, `small-appends`, `restored-registry`, `lost-log-server`, `empty-folders`, `restored-copy`, `changing-leaders` | off | 43 | 432,203 | Passed |
| 41bca45 | `unwitnessed-stale-registry`, `stale-registry`, `late-log-server`, `no-controller`, `running-copy` | on | 29 | 81,168 | Passed |
| 41bca45 | `hostile-client`, seed 44156 | on | 7 | 117,502 | Passed, with the latest fix of bug 100, while a build left few cores idle |
| 99013bb | `accepted-stale-registry`, `doors`, `tampering`, `revocation` | on | 22 | 668,047 | Passed |
| 99013bb | `applications`, `many-hosts`, `total-power-cuts`, `used-numbers`, `host-without-registry`, `leader-without-registry` | off | 47 | 2,430,444 | Passed |
| 99013bb | A storm of `--faults 18`, seed 3310013 | on | 24 | 1,418,405 | Passed |
| 99013bb | A storm, seed 4410021 | off | 35 | 2,037,718 | Passed |
| 99013bb | A storm, seed 4410022 | on | 35 | 2,394,189 | Passed |

That is 169 runs (13 of them storms), 1,456 faults (877 with security) and 67,722,957 events. 9 failed, two of them by faults of new scenarios. No run that was judged lost, repeated or reordered an event. A scenario that stalled had no final read, so it was judged only for progress.
Where the stages did not catch up, `StagesExactlyOnce` reported their lanes too. Every one of those lanes was right as far as it went.

Seed 7051 passed its 104 faults once, in 20 minutes. By then its snapshots took about a fifth of the budget, and were still growing. [Progress is promised](../docs/reference/promises.md#not-promised) only up to a quarter, so a much longer storm would probably stall.
Bug 136 was a race that showed in one run of ten, so the pass with its fix proves little. Its test in the simulator does more.

## From 8387e64 to b54fe3d

All had a release build of the commit that is named, on 14 cores of a machine whose other 18 were busy, with at most three clusters at once. The simulator had three of those cores during most runs at 8387e64. Storms and `applications` had Python's clients.
A storm's events are those in its final read. A scenario's are those that its load wrote, and its faults are its harmful steps, such as each kill. Scenarios had seeds from 33101 up.

| commit | run | security | faults | events | outcome |
| --- | --- | --- | --- | --- | --- |
| 8387e64 | `running-copy`, `restored-copy`, `hostile-client`, `doors`, `revocation`, `tampering`, `accepted-stale-registry`, `unwitnessed-stale-registry`, `used-numbers`, `old-storage`, `long-outage`, `slow-registry`, `lost-host`, `last-hosts-apart`, `leader-without-registry`, `late-appends`, `lost-relay`, `drains`, `commands`, `damaged-disk-and-pause`, `empty-disk-and-pause`, `failing-disks`, `lost-piece`, `restored-registry` | on | 140 | 4,520,043 | Passed |
| 8387e64 | `stranger`, `shared-storage`, `applications`, `contracts`, `stale-registry`, `unmounted-storage`, `empty-file-store`, `short-reads`, `empty-folders`, `old-disk-and-pause`, `frozen-standbys`, `lost-log-server`, `host-without-registry`, `changing-leaders`, `no-controller`, `host-cannot-write-registry`, `leader-cannot-write-registry`, `power-cuts`, `moved-disks`, `lost-machines` | off | 138 | 4,565,660 | Passed |
| 8387e64 | `stale-takeover`, seed 33113 | on | 3 | 5,560 | **Failed:** bug 109. No controller could lead |
| 8387e64 | A storm of `--faults 104 --failover-faults 0`, seed 7051 | on | 36 | 3,936,335 | **Failed:** bug 110. A write waited 189 s, and the stages did not catch up |
| 8387e64 | A storm, seed 8215 | on | 35 | 4,203,839 | **Failed:** the stages did not catch up, with the signs of bug 110. No etcd member panicked |
| 8387e64 | A storm, seed 3310001 | on | 34 | 4,486,768 | **Failed:** a write waited 149 s, and the stages did not catch up, with the signs of bug 110 |
| 8387e64 | A storm, seed 3310002 | off | 8 | 963,165 | **Failed:** short of CPU, as below |
| 8387e64 | A storm, seed 3310003 | on | 35 | 2,130,148 | Passed |
| 8387e64 | A storm, seed 3310002 | off | 35 | 2,600,398 | Passed. This was the same seed without the build, to test that diagnosis |
| 5fe3dcf | A storm, seed 3310004 | on | 35 | 2,234,601 | Passed |
| 5fe3dcf | A storm, seed 3310005 | off | 35 | 3,475,425 | **Failed:** the stages did not catch up, with the signs of bug 110. Other work left no core idle in its last ten minutes |
| 5fe3dcf | A storm, seed 3310006 | on | 35 | 3,614,820 | Passed |
| c536c26 | `used-numbers`, `long-outage` | off | 21 | 243,120 | Passed |
| b9956a6 | `stale-takeover`, seed 33113 | on | 11 | 15,588 | Passed, with the fix of bug 109. Whether the log rolled as it had before was not recorded |
| b9956a6 | `restored-registry`, `shared-storage`, `moved-disks`, `unmounted-storage`, `stale-registry`, `empty-file-store`, `power-cuts`, `no-controller`, `short-reads`, `host-without-registry`, `empty-folders`, `applications` | on | 87 | 3,259,784 | Passed |
| b9956a6 | `unwitnessed-stale-registry`, `old-storage`, `accepted-stale-registry`, `running-copy`, `restored-copy`, `lost-piece`, `commands` | off | 46 | 307,945 | Passed |
| b9956a6 | A storm, seed 3310011 | off | 35 | 3,833,628 | **Failed:** the stages did not catch up, with the signs of bug 110 |
| 0c49602 | `unwitnessed-stale-registry`, `accepted-stale-registry` | on | 18 | 0 | Passed |
| 0c49602 | `stale-takeover`, `stale-registry`, `restored-registry` | off | 23 | 410,409 | Passed |
| 0c49602 | A storm of `--faults 18`, seed 3310013 | on | 24 | 2,707,103 | **Failed:** [bug 118](bugs/118-stages-fall-behind.md). The stages took over two minutes to catch up |
| 0c49602 | A storm of `--faults 18`, seed 3310014 | off | 24 | 2,271,743 | Passed |
| b54fe3d | `long-outage`, `lost-log-server`, `changing-leaders`, `old-disk-and-pause`, `lost-machines`, `hostile-client` | on | 52 | 938,772 | Passed |
| b54fe3d | `empty-disk-and-pause`, `damaged-disk-and-pause`, `failing-disks` | off | 31 | 429,085 | Passed |
| b54fe3d | A storm of `--faults 26 --failover-faults 0`, seed 7051 | on | 19 | 0 | Stopped by the checker after eight minutes, for lack of time, and not judged. It had the fix of bug 110. One healing took 94 s |
| b54fe3d | A storm of `--faults 18`, seed 3310013 | on | 24 | 2,275,109 | Passed |
| b54fe3d | A storm of `--faults 104 --failover-faults 0`, seed 7051 | on | about 50 | 0 | Stopped, and not judged. Nothing had failed, and the longest healing took 95 s |

Without the last two, which came later, that is 94 runs (13 of them storms), 960 faults (564 with security) and 51,153,939 events. 9 failed. That count includes the one that was stopped. No run that was judged lost, repeated or reordered an event.
Where the stages did not catch up, `StagesExactlyOnce` reported their lanes too. Every one of those lanes was right as far as it went.

At 8387e64 the simulator also passed fresh seeds: 3,300 of `pipeline`, 2,300 of `redelivery` and 3,000 of `ledger`, from 33000000 and 33100000. A further batch of `pipeline` was stopped after two minutes, to free the cores.

Two failures in [the older notes](bugs.md) had no known cause. Seed 7051 failed by bug 110, and had never reached its 104 faults. The panic of an etcd member in seed 8215 did not come again, so its cause is still not known.

For three minutes the checker ran a build and the simulator on the clusters' cores, and left none idle. A client with deadlines of at most 1.5 s then finished no cycle of its calls in two minutes, and in the two other storms that client took 93 and 113 s.
[Eighteen earlier storms](#short-of-cpu) failed in that way. No other did here.

## From d0c8b12 to 274dc29

Each had the servers and clients of the commit that is named. Storms and `applications` had Python's clients, but for the storm of two faults.

| commit | run | security | faults | events | outcome |
| --- | --- | --- | --- | --- | --- |
| d0c8b12 | `power-cuts`, `late-appends`, `contracts`, `moved-disks`, `accepted-stale-registry`, `lost-relay`, `drains` | off | 58 | 1,196,764 | Passed |
| d0c8b12 | `failing-disks`, `lost-piece`, `lost-machines`, `stale-takeover`, `tampering`, `shared-storage`, `doors`, `revocation`, `changing-leaders` | on | 69 | 1,530,562 | Passed |
| d0c8b12 | `commands`, seed 21102 | on | 7 | 0 | **Failed:** the new scenario gave its command no input |
| d0c8b12 | A storm, seed 8215 | on | 8 | 1,490,964 | **Failed:** short of CPU |
| d0c8b12 | A storm of `--faults 104 --failover-faults 0`, seed 7051 | on | 3 | 659,987 | **Failed:** short of CPU |
| d0c8b12 | A storm of `--faults 20`, seed 6625129 | on | 0 | 558,033 | **Failed:** short of CPU |
| d0c8b12 | `commands`, seed 21201 | on | 8 | 0 | **Failed:** the new scenario looked for the end of a wait at the wrong log level. The command had reported it |
| d0c8b12 | A storm of `--faults 20`, seed 8290922 | on | 0 | 517,862 | **Failed:** short of CPU |
| d0c8b12 | `restored-registry`, seed 21205 | on | 0 | 0 | **Failed:** `etcdctl` was not installed |
| d0c8b12 | A storm of `--faults 20`, seed 3475236 | off | 27 | 2,395,702 | Passed |
| d0c8b12 | A storm of `--faults 20`, seed 4960292 | on | 0 | 482,918 | **Failed:** short of CPU |
| d0c8b12 | `hostile-client`, seed 21115 | on | 7 | 120,930 | **Failed:** the leader was replaced twice. Bug 100 |
| d0c8b12 | `used-numbers`, seed 21116 | off | 13 | 94,858 | **Failed:** bug 16, before its fix |
| d0c8b12 | `unwitnessed-stale-registry`, seed 21117 | off | 7 | 0 | **Failed:** bug 73, before its fix. Acknowledged events were missing |
| d0c8b12 | A storm of `--faults 20`, seed 3618382 | on | 0 | 527,340 | **Failed:** short of CPU |
| d0c8b12 | `running-copy`, seed 21118 | off | 5 | 9,570 | **Failed:** bug 74, before its fix. The original became read-only |
| d0c8b12 | `no-controller`, seed 21119 | on | 2 | 50,931 | **Failed:** bug 36, before its fix |
| 1c1c699 | `host-cannot-write-registry`, seed 21120 | off | 1 | 60,507 | **Failed:** bug 77, before its fix |
| 1c1c699 | A storm of `--faults 104 --failover-faults 0`, seed 7051 | on | 19 | 2,517,680 | **Failed:** short of CPU |
| 1c1c699 | `leader-cannot-write-registry`, seed 21121 | off | 1 | 53,734 | **Failed:** bug 77, before its fix |
| 5216a09 | `commands` | off | 8 | 0 | Passed |
| 5216a09 | `restored-registry` | on | 7 | 289,252 | Passed |
| 5216a09 | A storm, seed 8215 | on | 8 | 972,867 | **Failed:** short of CPU |
| 5216a09 | `hostile-client`, seed 21115 | on | 7 | 123,591 | Passed, with more CPU |
| 5216a09 | A storm of `--faults 14`, seed 910021 | on | 1 | 847,047 | **Failed:** short of CPU |
| 5216a09 | A storm of `--faults 12`, seed 920011 | on | 2 | 813,381 | **Failed:** short of CPU |
| 5216a09 | A storm of `--faults 20`, seed 2329845 | off | 26 | 2,663,159 | **Failed:** short of CPU. A reader from the head was late too |
| 5216a09 | A storm of `--faults 20`, seed 4422361 | on | 0 | 508,493 | **Failed:** short of CPU |
| 506eb7e | `slow-registry`, seed 9306 | on | 2 | 554,326 | Passed |
| 506eb7e | A storm of `--faults 20`, seed 8686905 | off | 20 | 1,960,300 | **Failed:** short of CPU |
| 506eb7e | A storm of `--faults 20`, seed 6617356 | on | 0 | 483,756 | **Failed:** short of CPU |
| 506eb7e | A storm of `--faults 2 --failover-faults 0`, seed 4422361 | on | 2 | 650,761 | **Failed:** short of CPU |
| 506eb7e | A storm of `--faults 20`, seed 6206956 | on | 0 | 474,341 | **Failed:** short of CPU |
| 506eb7e | A storm of `--faults 20`, seed 4411381 | on | 8 | 1,109,284 | **Failed:** short of CPU |
| e3ab0d9 | `running-copy`, `lost-piece`, `used-numbers`, `leader-cannot-write-registry`, `host-cannot-write-registry`, `lost-machines`, `damaged-disk-and-pause` | off | 59 | 1,455,491 | Passed |
| e3ab0d9 | `no-controller`, `contracts`, `applications`, `used-numbers`, `old-disk-and-pause` | on | 57 | 945,953 | Passed |
| e3ab0d9 | A storm of `--faults 104 --failover-faults 0`, seed 7051 | on | 47 | 4,804,825 | **Failed:** bug 94, with more CPU. The run ended before its stages had caught up, so `StagesExactlyOnce` reported 192 lanes. Judged again without the test for unfinished lanes, no lane had an event repeated, skipped or out of order |
| e3ab0d9 | A storm of `--faults 14`, seed 910021 | on | 19 | 2,239,192 | Passed, with more CPU. One commit took 63 s |
| c4b2dce | `restored-copy`, `old-storage`, `unmounted-storage`, `lost-host`, `last-hosts-apart`, `empty-disk-and-pause`, `long-outage`, `leader-without-registry` | off | 36 | 1,183,237 | Passed |
| c4b2dce | `stranger`, `moved-disks`, `stale-registry`, `power-cuts`, `short-reads`, `empty-folders`, `lost-log-server`, `empty-file-store`, `frozen-standbys`, `host-without-registry` | on | 60 | 2,087,081 | Passed |
| c4b2dce | A storm of `--faults 12`, seed 920011 | on | 16 | 1,835,513 | Passed, with more CPU |
| 32c48fe | `unwitnessed-stale-registry`, `stale-takeover`, `lost-log-server`, `power-cuts`, `failing-disks`, `restored-registry`, `moved-disks` | off | 68 | 1,753,369 | Passed |
| 32c48fe | `accepted-stale-registry`, `unmounted-storage`, `lost-machines`, `running-copy` | on | 43 | 791,024 | Passed |
| 32c48fe | A storm, seed 8215 | on | 14 | 2,427,289 | Cut short for lack of time, with more CPU: the checker disabled Python's clients, so they failed `Progress`. Every other rule held |
| eafbcd9 | `changing-leaders` | off | 3 | 29,568 | Passed |
| eafbcd9 | `doors`, `tampering` | on | 10 | 675,830 | Passed |
| eafbcd9 | A storm of `--faults 6 --failover-faults 2`, seed 7100003 | on | 0 | 334,457 | **Failed:** short of CPU |
| eafbcd9 | A storm of `--faults 6 --failover-faults 2`, seed 7100001 | off | 8 | 708,535 | Passed |
| eafbcd9 | `hostile-client`, seed 21712 | on | 7 | 142,766 | **Failed:** the leader was replaced once. Bug 100 |
| 274dc29 | `hostile-client`, seed 21712 | on | 7 | 124,324 | **Failed:** one container moved to another host and back, though bug 63 had its fix. Bug 100 |

That is 100 runs, 780 faults (440 with security) and 45,257,354 events. 32 failed. Only bug 73 lost an event, and only bug 16 repeated one. None was reordered.
`make audit` itself, which makes a release build, was not run.

### Short of CPU

In each of the 18 storms that are so marked, a client with deadlines of at most 1.5 s finished no cycle of its calls in two minutes, and every other rule held. Most were secure, and seven stalled before any fault.
A cluster had too little CPU for that: opening a writer over HTTP took 0.3 to 2.2 s, and so it did at 41a8a51, which stalled in the same way. In the four storms that were given a much larger share of the CPU, such calls took under 0.1 s at the median, and that stall did not show again.
It is probably also what stopped seed 7051 in [the older notes](bugs.md). No etcd member panicked in any run, so the cause of that in seed 8215 is still not known.

The audit itself loses a quarter of an administrator's HTTP requests, which was suspected first. The storms from 1c1c699 to 506eb7e had an audit that stopped doing so after 10 s of waiting for progress.
They stalled all the same, and the change was taken out.

## Runs that show that the rules can fail

These had old servers, or a planted fault. The audit was changed only so far as to build with the old client.

| commit | run | security | faults | events | outcome |
| --- | --- | --- | --- | --- | --- |
| d0c8b12 | `power-cuts`, seed 21301 | off | 1 | 39,736 | With log servers that never sync: `Progress`, since the cluster does not come back |
| d0c8b12 | `power-cuts`, seed 21302 | off | 1 | 52,401 | With storage that is never synced: `Progress`, since hosts refuse it |
| d0c8b12 | `lost-machines`, seed 21303 | off | 25 | 460,339 | With machines ignored: passed, so the scenario was made stricter |
| 41a8a51 | `revocation`, seed 21112 | on | 2 | 104,220 | Found bugs 54 and 58: `Revocation` |
| 41a8a51 | `hostile-client`, seed 21115 | on | 7 | 127,867 | Hosts and the leader were overwhelmed, as in bugs 52 to 56: `WithinMemory`, `OthersAreUnharmed` |
| 41a8a51 | A storm of `--faults 2 --failover-faults 0`, seed 4422361 | on | 2 | 895,125 | Short of CPU, like the later commits |
| e3ab0d9 | `lost-machines`, seed 21303 | off | 4 | 40,975 | With machines ignored: `Placement`, `Progress` |
| 52adcb5 | `lost-piece`, seed 21105 | off | 4 | 0 | A commit's events were missing: `SaysWhatHappened` |
| 52adcb5 | `stale-takeover`, seed 21107 | off | 10 | 14,997 | Acknowledged events were missing: `SaysWhatHappened`, `Intact` |
| 52adcb5 | `accepted-stale-registry`, seed 21108 | off | 10 | 0 | `SaysWhatHappened`, `WholeMeansWhole`, `SalvageKeepsTheBackup` |
| 52adcb5 | `lost-relay`, seed 21110 | off | 3 | 0 | A cut never ended: `Progress` |
| 52adcb5 | `late-appends`, seed 21104 | off | 1 | 0 | A committed transaction was called aborted: `OutcomeStands` |

`used-numbers`, `unwitnessed-stale-registry`, `running-copy`, `no-controller` and both `cannot-write-registry` scenarios found their bugs above.
**Not yet shown to fail:** `failing-disks`, `moved-disks`, `restored-registry`, `tampering`, `shared-storage`, `changing-leaders`, `commands`, `contracts`, `drains` and `doors`.

## Earlier runs

### Before the fixes

These show that the scenarios can fail. They ran at 52adcb5, without security.

| run | faults | events | outcome |
| --- | --- | --- | --- |
| The storm as it was, seed 730114, with security | 35 | 2,468,729 | Passed, with all 70 known bugs present |
| `old-disk-and-pause` | 7 | 134,131 | Found bug 1: `Saved`, `Whole` and others |
| `damaged-disk-and-pause`, twice | 16 | 45,240 | Passed at first. Found bug 1 once the last write was sure to have been acknowledged: `Saved`, `ReadsStay` |
| `empty-disk-and-pause` | 8 | 18,143 | Passed. No known bug has this sequence |
| `empty-folders` | 3 | 6,794 | Found bug 9: the streams were gone |
| `unmounted-storage`, `empty-file-store` | 3 | 261,819 | Each found bug 2: `Intact` |
| `old-storage` | 4 | 194,701 | Found bug 11: `Intact` |
| `short-reads` | 12 | 348,979 | Found bug 3: `Intact` |
| `stale-registry` | 4 | 134,005 | Found the half of bug 8 in which idle servers refuse the right registry. It showed no lost event |
| `stranger` | 3 | 20,193 | Found bug 6: `Saved`, `ReadsStay`, `OneReadShowsAll` and others |
| `restored-copy`, twice under load, and then idle at 598bf31 | 11 | 83,087 | Passed once, and found bug 10 twice: `Intact` |
| `applications` | 13 | 558,651 | Found bug 4 (`StagesExactlyOnce`), and 12, 14, 15, 16 and 17 (`SaysWhatHappened`). The job that aims at bug 5 failed once, which bug 14 could also explain |
| `frozen-standbys` | 2 | 21,424 | Found bug 19: `WholeMeansWhole` |
| `long-outage`, three times | 15 | 959,047 | Passed without the crowd of transactions. Stalled before its faults, with a client of another build. Then found bug 23: `Progress` |
| `last-hosts-apart`, `slow-registry`, `host-without-registry`, `leader-without-registry` | 6 | 1,006,888 | Found bugs 26, 29, 32 and 32: `Progress` |
| `lost-host`, twice, and `lost-log-server` | 9 | 548,349 | Passed, so they do not find bugs 24 and 30 |

Nothing here shows bugs 7, 13 or 68. The rules for T2 and T15 have no known bug to find, and the checker's own tests break them.

### With the fixes

Each ran on a commit that has the fix which it aims at. Later commits have changed the servers again.

| commit | run | security | faults | events | outcome |
| --- | --- | --- | --- | --- | --- |
| 0062982 | The storm of `make test`, seed 2 | on | 8 | 723,350 | Passed |
| a432c36 | `unmounted-storage`, `old-storage`, `stale-registry`, `lost-log-server` | off | 13 | 501,702 | Passed |
| a432c36 | `empty-file-store`, `short-reads`, `empty-folders`, `old-disk-and-pause` | on | 29 | 596,415 | Passed |
| e157246 | `damaged-disk-and-pause` | off | 9 | 26,874 | Passed |
| e157246 | `empty-disk-and-pause` | on | 9 | 35,515 | Passed |
| e157246 | `applications` | on | 13 | 549,860 | **Failed:** bug 72 |
| e157246 | A storm, seed 730115 | on | 16 | 1,083,994 | **Failed:** bug 72. Its four Python clients also died once, when the checker overwrote their library by mistake |
| 1f157b7 | `long-outage` | on | 8 | 193,841 | **Failed:** bug 72. Everything resumed |
| 1f157b7 | `slow-registry` | off | 2 | 832,932 | **Failed:** bug 72, and a stall of one client that was the audit's fault (see below) |
| 1f157b7 | `stranger`, `restored-copy` | off | 8 | 49,454 | Passed |
| 1f157b7 | `host-without-registry` | on | 1 | 149,697 | Passed |
| 1f157b7 | `leader-without-registry` | off | 1 | 41,274 | **Failed:** bug 32. No standby took over |
| 1f157b7 | A storm, seed 730116, with five copies | off | 11 | 550,793 | Passed |
| 1f157b7 | `applications` | off | 13 | 635,677 | **Failed:** bug 72 |
| 43fe1ef | `last-hosts-apart`, `frozen-standbys` | on | 4 | 129,572 | Passed |
| 43fe1ef | `lost-host`, `slow-registry` | off | 6 | 1,816,197 | **Failed**, both: bug 72. Every client went on |
| 43fe1ef | `leader-without-registry` | on | 1 | 156,582 | **Failed:** bug 72. A standby took over after 20 s |
| c2c6dad | The storm of `make test`, seed 2, without Python | on | 8 | 631,889 | Passed |
| c2c6dad | `applications`, without Python, on the seed that first showed bug 72 | on | 13 | 517,088 | Passed |

That is 28 runs, 173 faults and 9,222,706 events. Nine failed: eight for bug 72, and one for bug 32. None lost, repeated or reordered an event.
Most scenarios ran either with security or without it, and not both ways. `make audit` itself, which makes a release build, was not run.

In the first `slow-registry` every other client went on, though one took 92 s. The one that stalled had drawn a deadline too short to meet. A missed deadline used to make it draw another now and then,
but is reported as an abort since the fix of bug 20, so it kept that deadline for ever. It now draws another after such an abort too. No limit was changed.

### After the reviews

The check was repeated with fresh seeds, once the reviews of the fixes had changed the code again. Storms and `applications` had Python's clients. Storms had `--faults 14`, but for seed 920011, which had 12.
The servers of fb5aceb differ from those of 6d307db only in a second fix of bug 79.

| commit | run | security | faults | events | outcome |
| --- | --- | --- | --- | --- | --- |
| c253e35 | 11 scenarios, on seeds from 8101 to 8150 | off | 65 | 2,017,624 | Passed |
| c253e35 | 8 other scenarios, on seeds from 8102 to 8118 | on | 33 | 1,491,453 | Passed |
| c253e35 | The twentieth, `stranger`, seed 8108 | on | 3 | 18,840 | **Failed:** bug 79 |
| c253e35 | A storm, seed 910004 | on | 19 | 1,336,926 | Passed |
| c253e35 | A storm, seed 910011 | off | 19 | 1,326,361 | Passed |
| c253e35 | A storm, seed 910021, with five copies | on | 15 | 2,738,682 | **Failed:** bug 80. Every other rule held |
| 6d307db | 14 runs of scenarios: `leader-without-registry` on seed 4, and others on seeds from 9203 to 9305 | off | 76 | 2,590,963 | Passed |
| 6d307db | 16 runs of scenarios: `stranger` on seed 8108, and others on seeds from 9201 to 9308 | on | 87 | 2,446,547 | Passed |
| 6d307db | `slow-registry`, seed 9306 | on | 2 | 1,296,539 | **Failed:** `Progress`, with the signs of bug 80. The run then ended before its stages had caught up, so `StagesExactlyOnce` reported 192 lanes. The record was judged again without the test for unfinished lanes, and no lane had an event repeated, skipped or out of order |
| 6d307db | A storm, seed 920002 | on | 19 | 1,495,821 | Passed |
| 6d307db | A storm, seed 920007 | off | 19 | 1,648,538 | Passed |
| 6d307db | The storm of seed 910021 again, to look for bug 80 | on | 19 | 2,153,204 | Passed, though one healing took 66 s. Nothing had been fixed |
| 6d307db | A storm, seed 920011 | on | 16 | 2,849,252 | **Failed:** `Progress`, with the signs of bug 80. Every other rule held |
| fb5aceb | 7 scenarios, on seeds from 9309 to 9402 | off | 28 | 953,044 | Passed |
| fb5aceb | 5 scenarios, on seeds from 9310 to 9401 | on | 18 | 404,699 | Passed |

That is 70 runs, 438 faults and 24,768,493 events. Four failed: one for bug 79, and three with the signs of bug 80. None lost, repeated or reordered an event.
Every scenario ran at 6d307db, and across the last two commits each ran both with security and without it. The storms had fewer faults than those of `make audit`, which was not run itself.
