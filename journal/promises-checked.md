# The check of release 0.1.0

This is the outcome of an independent check of [every promise](../docs/reference/promises.md), by someone who wrote none of the servers or clients.
[The audit](../testing/audit/README.md) runs every node as its own process, records what clients send and get back while nodes fail under load, and judges the record.

**On release 0.1.0 it made 236 runs, with 2,835 faults (1,924 with security) and 79,017,541 events.** No event was lost, repeated or reordered.
[Two runs failed](#the-runs-that-failed), and one of those was judged only for progress. [A later check](independent-check.md) follows it, and [the changelog](../CHANGELOG.md) says which of the bugs named here are fixed.

## Repeating it

```sh
make audit
```

That runs three *storms* of random faults, and then the 59 scripted *scenarios*, most of them with and without security. It needs root. Allow over an hour, and four cores for each of three clusters.
One scenario needs `moto_server`, one needs MinIO, which `make audit` installs from conda-forge, and one needs an older build: `SCENARIOS="--other-build PATH"`.
A storm prints its verdict at its end, and each scenario prints a line that begins with `RESULT`. A run that fails keeps its record and logs, and prints the command that repeats it.

## Each promise

*Held* means that [the runs on the final code](#the-runs) put it to the test and did not break it. Most scenarios ran only once or twice, so a rare failure could be missed.
A row is also called broken if the README lists an open bug against it, whether or not a run met that bug.
*Not checked* means by this check: most of those rows have tests of their own, which [the guarantees](../docs/reference/promises.md) name.

| rows | outcome |
| --- | --- |
| P1, P2, P10 | **Broken by open bugs, which no run on the final code met:** [bug 142](bugs/142-stages-with-a-slow-registry.md) with a slow registry, [bug 149](bugs/149-new-server-waits-for-two-lost-ones.md) after log servers are lost, [bug 151](bugs/151-request-ids-use-up-the-reserve.md) after an outage of storage, and bug 67, below. Every client went on within two minutes of each healing. |
| S15, and S1 after a restore | **Broken: what remains of [bug 73](bugs/73-no-witness.md),** which no scenario has. They held in the four scenarios with a stale registry. None of those has the cases of [bug 139](bugs/139-deposed-owner-after-a-restore.md) either, so only the simulator has tested its fixes. |
| S14 | It held with shared storage, and beside restored and running copies. |
| P3 | **Broken: what remains of [bug 127](bugs/127-relay-overdraft.md),** which no scenario has. It held in `small-appends`, and in `no-controller` [until the log was full](#the-runs-that-failed). The row does not say so, but without the registry no room comes free. |
| O11 | It held for a deleted stream. |
| P15, P16 | **Broken when many links fail at once, by [bug 67](bugs/67-slow-failovers.md).** The audit does not time them. |
| P24 | **Broken for streams without a retention: [bug 65](bugs/65-old-segments.md).** No run was long enough to aim at it. |
| T25 | **Broken in part: [bug 12](bugs/12-commit-without-a-failed-write.md).** It held with `txn commit --writes`, which the help's example uses. Without that flag, a write that never reached the cluster is not missed. |
| P18, X18 | [These runs](#the-runs-that-failed) met [bug 100](bugs/100-busy-node-found-sick.md), which has been fixed since. No flood stopped the controller or made an event repeat. |
| X17 | **Broken without security: what remains of [bug 150](bugs/150-no-deletion-without-security.md).** No scenario aims at this row. |
| T2, T15 | Held in this form: once anyone has read one event of a transaction, every later cut has all of it, and a reader at the tail gets the rest; and nothing appears of a transaction that any interface has called timed out or aborted. The rows' literal form is not met, by design. |
| F1 to F7, F9 to F11 | Held, with three copies and with five, with up to twelve hosts, and on moto's S3. Power cuts included etcd's disks. Failing syncs were those of log servers and storage only. |
| S1 to S11, S13, S16 | Held. S16 was run with a build of 52adcb5, whose protocol and stored formats differ. |
| W1 to W15, W18 to W21 | Held. The scenario that aims at W21 on a busy log has never failed, even with its bug present. W10 was run only with datagrams on, which is the harder case. Of W18, no rule can tell whether an unknown outcome could have been known. |
| T1, T3 to T11, T14, T16, T18 to T22, T24 | Held. T18 was run only on a log that was not throttled. |
| E1 to E10 | Held. |
| L1 to L4, L7 to L10 | Held. |
| P5 to P8, P12 | Held, in that every client went on within two minutes, and no node ended by itself. |
| X1, X3 to X9, X14, X16, O1 to O4, O6 to O8, O12, O13 | Held. |
| S12, W16, T23, L5, E11, P11, X2, X10, X15, X20, X21, X23, O5, O9, O10, O14 | Held in the part that was run: `done`; never storing twice; `stop()` and exceptions; taking effect once; two quotas; a lowered budget; datagrams; changed, diverted and replayed packets; two quotas; idle sockets and floods; garbage and a made-up position; `/metrics` and `/healthz`; `/readyz` and joining again; waiting; losing nothing; and hosts. |
| F8, W17, T17, P23 | Not checked: they need a far larger or longer run. P23 is known not to be met. |
| T13, P4 | Not checked: they were changed on purpose, and are known not to hold. |
| P9, P14, P17, P19 to P22, T12, L6 | Not checked: they say how soon, and the machine was shared. |
| P13, X11 to X13, X19, X22 | Not checked: they need a client that lies, a bug that halts a container, or a look inside a node. |
| O15 to O17 | Not checked: the audit has no request, fault or rule that aims at them. |

## The runs

All had a release build of e1037eb3, with every node as its own process, on 18 cores of a machine whose other 14 were busy. Other tests shared two of the 18 for part of the time. Several clusters ran at once: up to four storms, and scenarios beside them.
The audit was that commit's too, so it did not yet [let an overdue administrator drop its deadlines](../testing/audit/README.md).
Storms and `applications` had Python's clients. `other-build` had a `dev` build of 52adcb5. [The journal](audit-runs.md) has the runs on earlier code, and those which show that the rules can fail.

All 59 scenarios ran, and the 52 that can run both with security and without it did so. Those with many faults for their cost ran again on fresh seeds, and a number in brackets says how often.
The 15 storms had 594 of the faults. A storm's events are those in its final read. A scenario's are those that its load wrote, without its own requests, and its faults are its harmful steps, such as each kill.
Scenarios had seeds from 55379 up, unless another is named. Every run is here, failed ones included.

| run | security | faults | events | outcome |
| --- | --- | --- | --- | --- |
| A storm of `--faults 104 --failover-faults 0`, seed 7051 | on | 104 | 6,784,675 | Passed |
| A storm, seed 8215 | on | 35 | 1,983,982 | Passed |
| A storm, seed 5600004, with five copies | off | 35 | 2,186,150 | Passed |
| A storm, seed 5600005 | on | 35 | 2,131,846 | Passed |
| A storm, seed 5600006 | on | 35 | 2,118,408 | Passed |
| A storm, seed 5600007 | off | 35 | 2,442,302 | Passed |
| A storm, seed 5600008 | on | 35 | 3,155,592 | Passed |
| A storm, seed 5600009 | on | 35 | 2,312,324 | Passed |
| A storm, seed 5600010, with five copies | off | 35 | 2,198,598 | Passed |
| A storm, seed 5600011, with five copies | on | 35 | 2,165,415 | Passed |
| A storm, seed 5600012 | on | 35 | 2,611,713 | Passed |
| A storm, seed 5600013 | off | 35 | 1,967,577 | Passed |
| A storm, seed 5600014, with five copies | on | 35 | 2,470,514 | Passed |
| A storm, seed 5600015 | on | 35 | 2,387,376 | Passed |
| A storm, seed 5600016 | off | 35 | 2,180,553 | Passed |
| `slow-registry`, seed 55197 | on | 2 | 1,718,323 | Passed. This seed had failed with a fix that was then undone. A patient client waited 48 s |
| `hostile-client`, seed 55381 | on | 7 | 114,528 | **Failed:** bug 100 |
| `no-controller`, seed 55539 | off | 8 | 15,525 | **Failed:** `Progress`. The load filled the log while the registry was down |
| `no-controller`, seed 55539 | off | 9 | 34,859 | Passed. Run to measure the log's room, for that diagnosis |
| `no-controller`, seed 55539 | off | 9 | 19,577 | Passed. Run to measure the log's room, for that diagnosis |
| `no-controller`, seed 55539 | off | 9 | 21,639 | Passed. Run to measure the log's room, for that diagnosis |
| `no-controller`, seed 55539 | off | 9 | 43,130 | Passed. The checker also froze etcd for 48 s, to test that diagnosis |
| `hostile-client`, seed 55381 | on | 7 | 118,468 | Passed, with most cores idle. Run to test that diagnosis |
| `hostile-client`, seed 55122 | on | 7 | 117,658 | Passed, beside that one. This seed had met bug 100 on earlier code |
| `accepted-stale-registry` (10), `applications`, `changing-leaders`, `commands`, `commit-without-hosts` (10), `contracts`, `damaged-disk-and-pause`, `doors`, `drains`, `empty-disk-and-pause`, `empty-file-store`, `empty-folders`, `failed-writers`, `failing-disks`, `five-copies` (10), `frozen-standbys`, `host-without-registry`, `large-event`, `last-hosts-apart`, `late-appends`, `late-log-server`, `leader-without-registry`, `long-outage`, `lost-host`, `lost-log-server`, `lost-machines` (10), `lost-piece`, `lost-relay`, `lowered-budget`, `many-hosts`, `many-writers`, `moved-disks` (10), `no-controller` (10), `old-disk-and-pause`, `old-storage`, `other-build`, `power-cuts`, `restored-copy`, `restored-registry`, `revocation`, `running-copy`, `s3`, `shared-storage`, `short-reads`, `slow-registry`, `small-appends`, `stale-registry`, `stale-takeover` (10), `stranger`, `tampering`, `total-power-cuts`, `unmounted-storage`, `unwitnessed-stale-registry` (10), `used-numbers`, `wide-commits` (9) | on | 1482 | 22,766,187 | Passed |
| `accepted-stale-registry` (4), `applications`, `changing-leaders`, `commands`, `commit-without-hosts` (3), `contracts`, `damaged-disk-and-pause`, `drains`, `empty-disk-and-pause`, `empty-file-store`, `empty-folders`, `exposed-nodes`, `failed-writers`, `failing-disks`, `five-copies` (4), `frozen-standbys`, `host-cannot-write-registry`, `host-without-registry`, `large-event`, `last-hosts-apart`, `late-appends`, `late-log-server`, `leader-cannot-write-registry`, `leader-without-registry`, `long-outage`, `lost-host`, `lost-log-server`, `lost-machines` (4), `lost-piece`, `lost-relay`, `lowered-budget`, `many-hosts`, `many-writers`, `moved-disks` (4), `no-controller` (2), `old-disk-and-pause`, `old-storage`, `other-build`, `power-cuts`, `restored-copy`, `restored-registry`, `running-copy`, `s3`, `shared-storage`, `short-reads`, `slow-registry`, `small-appends`, `stale-registry`, `stale-takeover` (4), `stranger`, `total-power-cuts`, `unmounted-storage`, `unwitnessed-stale-registry` (3), `used-numbers`, `wide-commits` (3) | off | 692 | 14,950,622 | Passed |

No healing in a storm took over 48 s. Seeds 7051 and 8215 are those that had failed on earlier code.
[Progress is promised](../docs/reference/promises.md#not-promised) only while snapshots take under a quarter of the budget. An earlier run of seed 7051 had reached a fifth by its end, so a much longer storm would probably stall.

### The runs that failed

**`hostile-client`, seed 55381, met [bug 100](bugs/100-busy-node-found-sick.md).** Fourteen seconds into the flood of reads from a made-up position, the leader found a host sick: "its answers took 7ms, where 597.7µs is usual".
Its container moved, and came back 20 s later. Every other rule held. Three storms ran beside it, and 10 to 13% of the cores were idle.
With 56% or more idle, that seed and another passed. That fits the bug's need of a busy machine, and does not make up for the failure.

**`no-controller`, seed 55539, stalled on what was almost certainly a full log.** With no controller and no registry, every writer stopped 31 s after the cluster's start, and the scenario's own write never ended.
That run did not record the log's room, and had no final read, so it was judged only for progress. Three more runs of its seed showed that the load fills the log at about 0.6 MB a second, and that it is first truncated after about 15 s.
The failed run lost its registry at 15 s. In a fourth, etcd was kept away. Appends then stopped after 32 s with 0.4 MB free, and resumed when it returned, with every event in place.
So the writers were throttled as E2 promises, and the scenario fails if its steps take long enough. They did because two of them took 9 s each: with no controller, a write can wait that long once its client is cut from a host.
No promise limits that wait, and its cause was not traced. The scenario was not changed, so it can fail in this way again.

## Fenwick's three failures, in the benchmark

These are not part of the independent check. Each workload ran twice on the final code, as `anabranch-bench run workloads/NAME.toml --tls --registry etcd`.
The first run shared 14 cores with other tests, at a load of 100 to 200. The second had 28 cores that were nearly idle.

| workload | machine | events verified | outcome |
| --- | --- | --- | --- |
| `commit-crash-scale` | overloaded | 221,362 of 3,596,721 | **Failed.** It did not drain, and reported violations that are very probably [the benchmark's own bug 152](bugs/152-benchmark-blames-a-late-commit.md) |
| `paused-owner` | overloaded | all 2,099,766 | No violation. It missed three limits, with a stall of 19 s |
| `slow-storage` | overloaded | all 2,746,612 | No violation. It missed three limits, with a stall of 3.8 s |
| `commit-crash-scale` | nearly idle | all 3,596,721 | No violation. **It missed one limit:** acknowledgements took 60 ms at p99, where 20 are allowed. At 52adcb5 it met them all, on 32 cores. The cause was not traced |
| `paused-owner` | nearly idle | all 2,099,766 | Passed |
| `slow-storage` | nearly idle | all 2,746,612 | Passed |
