# What the fixes cost

The fixes in [bugs/](bugs) were kept whatever they cost. On the `pipeline` workload, **the median score fell by 23%**, in runs that differ widely, and the logs write about 15% more bytes.
Nothing was tuned, and the cost has not been traced to particular fixes.

## Speed

### After all the fixes

Commit 85ddd46 has the final code of the servers and clients. It ran in turn with 52adcb5, three times each and with no warm-up, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Its physical host was shared.
Each run was of `pipeline` and then of `fast-failover`, with the commands [below](#earlier-measurements). None had a violation.

| run | commit | `pipeline`: `score` | `ack_p99_ms` | `commit_p99_ms` | `stall_s` | `log_bytes_per_byte` | limits missed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 52adcb5 | 27,507 | 13.2 | 25.8 | 0.044 | 3.78 | |
| 2 | 85ddd46 | 24,357 | 13.9 | 31.9 | 0.061 | 4.46 | |
| 3 | 52adcb5 | 28,770 | 14.1 | 90.6 | 0.105 | 3.86 | |
| 4 | 85ddd46 | 21,205 | 20.0 | 59.9 | 0.098 | 4.46 | `ack_p99_ms` |
| 5 | 52adcb5 | 18,348 | 28.6 | 98.7 | 0.109 | 3.91 | `ack_p99_ms`, `read_p99_ms` |
| 6 | 85ddd46 | 21,007 | 15.6 | 54.4 | 0.061 | 4.52 | |
| median before | | 27,507 | 14.1 | 90.6 | 0.105 | 3.86 | |
| median after | | 21,205 | 15.6 | 54.4 | 0.061 | 4.46 | |

| run | commit | `fast-failover`: `score` | `ack_p99_ms` | `commit_p99_ms` | `stall_s` | `commit_stall_s` | limits missed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 52adcb5 | 11,027 | 53.4 | 101.7 | 0.53 | 0.23 | `ack_p99_ms`, `commit_p99_ms` |
| 2 | 85ddd46 | 9,840 | 28.5 | 51.4 | 0.45 | 0.10 | `ack_p99_ms` |
| 3 | 52adcb5 | 10,073 | 16.4 | 32.8 | 0.49 | 0.10 | |
| 4 | 85ddd46 | 7,410 | 23.4 | 46.8 | 0.64 | 0.17 | |
| 5 | 52adcb5 | 8,501 | 72.0 | 137.3 | 0.49 | 0.46 | `ack_p99_ms`, `ack_p999_ms`, `commit_p99_ms`, `commit_stall_s` |
| 6 | 85ddd46 | 8,205 | 17.2 | 30.1 | 0.54 | 0.10 | |
| median before | | 10,073 | 53.4 | 101.7 | 0.49 | 0.23 | |
| median after | | 8,205 | 23.4 | 46.8 | 0.54 | 0.10 | |

The median scores fell by 23% and 19%. But the ranges overlap, so the size is rough. In the first pair, where the machine's cores waited least for its host, both fell by 11%. The further bytes in the logs show in every run of `pipeline`.
The latencies and stalls are too noisy to show a change.

### Earlier measurements

Commit 52adcb5 is before the fixes, and 587ad4e is after the first of them. The two ran in turn, three times each and with no warm-up, on a virtual machine
with 32 AMD EPYC cores that ran nothing else. Its physical host was shared. To repeat this, run the following in a checkout of each commit:

```
make build
target/release/anabranch-bench run workloads/pipeline.toml --report report.json
jq -c '{pass, violations, misses, score, ack_p99_ms, commit_p99_ms, stall_s, log_bytes_per_byte}' report.json
```

Every run verified all of its 2,400,843 events. The score is events for each CPU second of the servers, and [benchmark.md](../testing/bench/README.md) defines the rest.

| run | commit | `pass` | `violations` | `misses` | `score` | `ack_p99_ms` | `commit_p99_ms` | `stall_s` | `log_bytes_per_byte` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 52adcb5 | true | none | none | 26,006 | 13.35 | 29.95 | 0.056 | 3.90 |
| 2 | 587ad4e | true | none | none | 25,098 | 13.84 | 31.72 | 0.042 | 4.34 |
| 3 | 52adcb5 | true | none | none | 28,585 | 13.46 | 27.84 | 0.040 | 3.75 |
| 4 | 587ad4e | true | none | none | 24,263 | 14.32 | 30.91 | 0.037 | 4.34 |
| 5 | 52adcb5 | true | none | none | 27,829 | 13.66 | 30.26 | 0.067 | 3.76 |
| 6 | 587ad4e | true | none | none | 25,435 | 15.70 | 136.76 | 0.152 | 4.37 |
| median before | 52adcb5 | | | | 27,829 | 13.46 | 29.95 | 0.056 | 3.76 |
| median after | 587ad4e | | | | 25,098 | 14.32 | 31.72 | 0.042 | 4.34 |

- Each run after the fixes is worse than each run before them in score, in both latencies and in bytes written to logs. Three runs give the size only roughly: the scores before the fixes differ by 10% among themselves.
- Run 6 had a stall of 152 ms, and its acknowledgements took 86 ms at p99.9, against a limit of 100 ms. The other runs took 16 to 19 ms. The cause is not known, and may be the machine or a fix.
- The medians of the clients' CPU time went from 152 to 164 s, and those of the fullest log server's disk from 772 to 872 MB.

`fast-failover` ran in the same way against 8a5ab3c, which has most of the later fixes. Every run verified all of its 3,682,839 events, had 8 takeovers and no violation, and wrote 4.7 bytes to logs for each byte.
**All six runs missed a limit of latency,** with and without the fixes. The machine's physical host was busy, and its cores waited for it for 270 to 900 s in each run.

| run | commit | `score` | `ack_p99_ms` | `commit_p99_ms` | `stall_s` | `commit_stall_s` |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 52adcb5 | 8,635 | 69 | 201 | 0.76 | 0.76 |
| 2 | 8a5ab3c | 9,128 | 34 | 73 | 0.79 | 0.41 |
| 3 | 52adcb5 | 7,639 | 78 | 179 | 1.61 | 0.45 |
| 4 | 8a5ab3c | 8,331 | 82 | 160 | 0.69 | 0.28 |
| 5 | 52adcb5 | 9,492 | 37 | 84 | 0.47 | 0.19 |
| 6 | 8a5ab3c | 8,795 | 59 | 117 | 0.47 | 0.28 |
| limit | | | 25 | 100 | 0.7 | 0.3 |

The ranges overlap in every column, so these runs show no cost, and are too noisy to rule a small one out.

## Availability

Some failures now wait for an operator, where the cluster used to go on and could lose data:

- A takeover waits if one member of a log's open ledger stays away and another has restarted, as after a power cut from which one machine does not return ([1](bugs/01-believed-after-a-wait.md)).
- It also waits if two other log servers stay away, and either all the members have restarted, or the owner was lost while every server that answers lacked the registry, or before the wall clock of each leapt forward. One that is declared lost counts as away, until all of them are ([73](bugs/73-no-witness.md)).
- A log's first ledger waits for all log servers but one, unless a quorum have neither restarted nor lacked the registry since they first started. A takeover without a witness waits for the entries of an unfinished roll, while their server answers ([73](bugs/73-no-witness.md)).
- Both waits also apply if the registry has restarted since the owner was last heard, or for a first ledger, since the first servers started. With etcd, that means that every connection of those servers to it has broken. A ledger that was opened on too few servers then needs a quorum of its own members ([73](bugs/73-no-witness.md#a-witness-without-clocks)).
- While two log servers are away and fewer than two run, a new one cannot join until the missing ones are declared lost. That holds before any log has begun too, and each server but the first waits for the others' marks in its first start ([73](bugs/73-no-witness.md), [119](bugs/119-late-server-cannot-join.md)).
- A roll waits if the registry has restarted since a quorum of the ledger's members last answered, and two log servers are away. So does a takeover without a witness, also with five copies. A takeover takes one more round trip to the registry, and each host and controller reads each of its members once more a second ([139](bugs/139-deposed-owner-after-a-restore.md)).
- A host that starts lists every container's objects, and its first puts wait up to ten seconds for that ([130](bugs/130-verdicts-of-dead-owners.md)).
- A salvage waits if the servers have part of a log that began after the backup, but neither its first entry nor a snapshot ([116](bugs/116-salvage-misses-added-containers.md)).
- A host does not start on storage that is newer than the registry, even by one put. A node that is cut off from the registry counts as down towards nodes that start later, unless a log server vouches for the caller, by a new call. So they cannot take over a log while all log servers are cut off ([74](bugs/74-copy-of-a-running-cluster.md), [109](bugs/109-log-server-without-the-registry.md)). The hello is longer, and the registry has a record of boots for each node, which every node lists every 5 s.
- In a salvage, a log that has been truncated since the backup waits for every log server ([68](bugs/68-accepted-stale-registry.md)).
- A segment waits if one of its pieces is really lost ([3](bugs/03-one-bad-read.md)). Every container's tiering stops once any notices that an object is lost, and writers wait when the logs have filled ([11](bugs/11-old-copy-of-storage.md)).
- A log server that starts above a lowered budget takes no events until its journal fits ([97](bugs/97-lowered-budget.md)).
- A cluster whose log servers all start on other machines, or on copies of their files in other folders, tiers nothing until an operator claims its storage ([74](bugs/74-copy-of-a-running-cluster.md)).
- With a strict claim, which an operator must ask for, so does a cluster after every power cut ([74](bugs/74-copy-of-a-running-cluster.md)). After five whole restarts on storage that takes no puts, deletions wait for an operator ([114](bugs/114-no-deletions-from-full-storage.md)).
- A wiped log server cannot rejoin while any log lacks a quorum without it ([9](bugs/09-empty-folders.md)).
- A cluster that accepts a stale registry can only be copied, and no longer used ([68](bugs/68-accepted-stale-registry.md)). A rolling restart onto a copy of long-term storage is refused once anything has been tiered ([11](bugs/11-old-copy-of-storage.md)).

Some things take longer:

- A node that cannot read the registry cannot reach a host or log server that has restarted ([10](bugs/10-restored-copy.md)).
- While most hosts are short of CPU, a host that freezes or is cut off is replaced up to 2 s later, so writes can stall for over 3 s ([63](bugs/63-cluster-short-of-cpu.md)).
- That grace lasts for up to 10 s after the shortage, where it could end after 5 s ([63](bugs/63-cluster-short-of-cpu.md)).
- A takeover makes one more round trip to the log servers and one to the registry before it fences. Each log server makes one more read a second of each member of the registry. Surveys and their answers have new fields, log servers two new calls, and the embedded registry one ([73](bugs/73-no-witness.md)).
- A standby that lacks a quorum of the controller's ledger claims the log 5 s later, also where those servers have been declared lost. A leader has one more standing to tell ([67](bugs/67-slow-failovers.md)).
- A leader that has lost the registry is replaced up to 30 s later if the standby cannot reach some host. A standby that has never heard a leader waits 1.6 s longer if that wrote heartbeats. There is a new record in the registry, a new call and a new verdict ([67](bugs/67-slow-failovers.md)).
- After a move has been broken off several times, a takeover that cannot reach its log is left for up to 25 s, and one that is stuck again for 80 s or more ([133](bugs/133-handed-back-for-ever.md)).
- A host on a crowded machine keeps its containers while it uses over twice its usual CPU time, and twice its peers' ([100](bugs/100-busy-node-found-sick.md)).
- With 64 streams or more in a container, its log servers keep up to 8 KB for each from events, and a quarter of the budget at most. Surveys and logs' records have a new field ([103](bugs/103-many-deletions-on-a-full-log.md)).
- The reply to a probe says how long the node has been awake, and a busy node's slow link is partly excused ([100](bugs/100-busy-node-found-sick.md)).
- After a watch on the registry has failed, a host whose next read takes over 250 ms is given no container until that is answered ([67](bugs/67-slow-failovers.md)).
- Each host keeps a connection to every other, and makes up to ten more calls a second. The reply to a probe has a new field ([67](bugs/67-slow-failovers.md)).
- A planned move waits for one more read and one write in the registry, made while the successor replays the log. The registry has a new kind of record, and `Status` a new field ([77](bugs/77-read-only-link-to-the-registry.md)).
- A named writer's flush and a named HTTP append take more writes to a log, and wait while the name's primary container is away or its log is full ([16](bugs/16-used-numbers.md)).
- In a stream of several segments, an opening of a named writer takes two more rounds of log writes before its first append, and again whenever another opening has stored something. It then waits for every container that the name has written to.
  Processes under one name may pause each other for up to 2 s. A named writer runs at most 16,384 events ahead. The protocol and a container's log changed ([16](bugs/16-used-numbers.md)).
- Numbers that an opening of a name has left without a flush may count against the quota for longer. The protocol and a container's log changed ([95](bugs/95-numbers-of-their-own.md)).
- A named writer's irregular numbers take a few bytes each of the log and of long-term storage until the name is forgotten, in objects of their own. A replay of old ones waits for a term and for storage, and is refused if such an object is damaged.
  In a stream of one segment, a name uses terms once an opening has gone below another. The protocol, a container's log and the objects changed ([16](bugs/16-used-numbers.md), [95](bugs/95-numbers-of-their-own.md)).
- An opening of a name may wait up to 2 s for the sake of another that had got no turn ([96](bugs/96-no-turn.md)).
- In the simulator, the median time to replace a frozen host went from 360 to 366 ms, and the longest from 389 to 421 ms ([31](bugs/31-stranded-by-a-verdict.md)).
- A secure host takes clients' calls in slices of a millisecond ([84](bugs/84-flood-of-cheap-calls.md)), and any host copies some small calls and slow readers' replies ([85](bugs/85-slices-keep-large-buffers.md)). With very many readers, deliveries are smaller ([86](bugs/86-deliveries-uncounted.md)), and streams share the host evenly ([87](bugs/87-one-streams-readers-hold-up-others.md)). None of this was measured.
- Replacing a leader can take some seconds more ([27](bugs/27-stuck-claimant.md), [30](bugs/30-moves-restart-a-wait.md), [78](bugs/78-sound-leader-deposed.md)). A container that has been moved several times without being served waits up to 25 s for its next move ([29](bugs/29-slow-registry.md)).
- `node wait` lasts until a verdict on a sick node is lifted, which is 5 to 40 s after the node is well ([19](bugs/19-whole-when-it-is-not.md)). After a broken link is mended, it or a drain may take up to 80 s more ([26](bugs/26-parted-hosts.md)).
- A transaction whose map is over a minute old waits up to 3 s for a new one, and is aborted if it gets none and writes to a segment that has been forgotten. A write to a deleted stream needs the controller to be refused ([65](bugs/65-old-segments.md)).
- On a log server whose disk is behind, events wait for all of the controller's entries ([107](bugs/107-controller-behind-events.md)). One whose reserve is low copies entries to free files ([23](bugs/23-reserve.md)).
- On a throttled log, while a container has a pull waiting, its writers are sure of three eighths of the rate in place of three quarters, and large transactions get less ([94](bugs/94-cuts-behind-pulls.md)). A pulled event that does not fit in such a log waits for storage, and so do the other pulls from its holder ([43](bugs/43-large-event-never-pulled.md)).
- On a full log, containers stay away from their preferred hosts ([23](bugs/23-reserve.md)), and the status page and the metrics list no streams, groups or transactions if that log is the controller's ([64](bugs/64-status-page-reserve.md)).
- A node accepts at most half as many TLS connections a second as before ([57](bugs/57-unknown-tokens-cost-much.md)).
- With security, an append to a transaction is about 10 bytes longer, and a host's first check of a segment whose container is silent takes 100 ms more. The protocol and both kinds of log changed ([36](bugs/36-secure-appends-need-the-controller.md), [83](bugs/83-voucher-for-other-keys.md)).
- A client that works in another's group is refused new members, and commits that add places to its position, once the owner holds half of its limit. The controller's log changed ([90](bugs/90-one-client-uses-up-anothers-room.md)).
- When one write wakes over 1,024 readers in a container, or makes them read over 16 MiB, the rest wait their turn ([98](bugs/98-followers-woken-together.md)).
- A standby that has had no answer for 25 ms calls every host, and while a leader lacks an owner, every host probes it ([126](bugs/126-seven-witnesses.md)).
- After a spell of slow puts, a request that S3 has lost is given up later, after at most twice the longest wait in that spell ([35](bugs/35-slow-s3.md)).
- A gateway reopens named writers with irregular numbers more often ([121](bugs/121-idle-http-writers.md)).
- A lost datagram is sent again half a round trip later than before ([91](bugs/91-overtaken-answer.md)).
- Each put of an object waits for up to four small reads, and the first after a takeover for a listing. `ObjectCheck`, in the protocol, has a new case ([11](bugs/11-old-copy-of-storage.md)).
- A container's puts wait for listings for up to a fiftieth of the time. After a takeover they wait up to 10 s for the other containers' checks, for which the registry has a new record ([11](bugs/11-old-copy-of-storage.md)).
- A pulled event that no longer fits in the log waits for long-term storage, and the other pulls from its holder wait with it. A container's log has a new kind of record ([43](bugs/43-large-event-never-pulled.md)).
- An object counts only once its container has listed it in the registry, which takes up to ten writes a second for each container, and delays appends that bypass the log. Without the registry no backlog shrinks, and nothing is deleted. A container with up to a hundred objects lists them before every put. Objects, the registry's records and the file store's protocol changed ([11](bugs/11-old-copy-of-storage.md)).
- The wait for that list costs a throttled log of 8 or 24 MB between 25 and 42% of its throughput in the simulator, if 32 or more streams are busy. That is more than made up for, at the price of more objects and ten times the surveys while a log is over half full and is being truncated ([118](bugs/118-stages-fall-behind.md)).
- An event that is too large for a busy log waits for long-term storage and the registry. A container's log has three new kinds of record ([117](bugs/117-large-event-waits.md)).
- Without the registry, a crowded index is paged out to the log. The container serves nothing else while it writes those pages, at most once a second. A container's log has two new kinds of record, its snapshot changed, and an extent takes 40 bytes of memory where it took 24 ([113](bugs/113-index-fills-without-the-registry.md)).
- A host deletes nothing in its first ten seconds, and reads one more small object every 2 s. The registry has a new record ([74](bugs/74-copy-of-a-running-cluster.md)).
- On storage that takes no puts, a host writes to the registry once for each restart of a log server ([114](bugs/114-no-deletions-from-full-storage.md)).
- A host whose put has failed makes a trial put of the same size at most every 2 s, until one succeeds ([71](bugs/71-read-only-storage.md)).

## Formats and protocols

A build reads only its own versions, so a build with the fixes can neither join an earlier cluster nor read its data or its cuts. Commit 6d307db raised these versions:

| format | version | some of the bugs that changed it |
| --- | --- | --- |
| the protocol | 15 to 16 | [2](bugs/02-unmounted-storage.md), [3](bugs/03-one-bad-read.md), [6](bugs/06-another-cluster.md), [7](bugs/07-takeover-on-a-stale-registry.md), [8](bugs/08-roll-on-a-stale-registry.md), [10](bugs/10-restored-copy.md), [12](bugs/12-commit-without-a-failed-write.md), [15](bugs/15-named-writers-counts.md), [16](bugs/16-used-numbers.md), [20](bugs/20-try-again-for-ever.md), [21](bugs/21-later-change-undone.md), [23](bugs/23-reserve.md), [64](bugs/64-status-page-reserve.md), [72](bugs/72-aborted-and-then-open.md) |
| the controller's log | 8 to 9 | [3](bugs/03-one-bad-read.md), [6](bugs/06-another-cluster.md), [20](bugs/20-try-again-for-ever.md), [25](bugs/25-long-histories.md), [42](bugs/42-given-up-calls.md), [49](bugs/49-squatted-group.md), [73](bugs/73-no-witness.md) |
| a container's log | 3 to 4 | [3](bugs/03-one-bad-read.md), [15](bugs/15-named-writers-counts.md), [16](bugs/16-used-numbers.md), [55](bugs/55-colliding-writer-ids.md) |
| a log server's journal | 1 to 2 | [8](bugs/08-roll-on-a-stale-registry.md), [34](bugs/34-repaired-damage.md) |
| the registry's records | 3 to 4 | [1](bugs/01-believed-after-a-wait.md), [10](bugs/10-restored-copy.md), [11](bugs/11-old-copy-of-storage.md), [21](bugs/21-later-change-undone.md), [68](bugs/68-accepted-stale-registry.md), [75](bugs/75-late-first-registration.md) |
| a cut or a position | 1 to 2 | [6](bugs/06-another-cluster.md) |

The later fixes raised four of them again: the protocol to 17, the controller's log to 10, a container's log to 5, and the registry's records to 5. They also raised long-term objects from 2 to 3 ([11](bugs/11-old-copy-of-storage.md), [16](bugs/16-used-numbers.md)).

Those five were then raised once more: the protocol to 18, the controller's log to 11, a container's log to 6, the registry's records to 6, and long-term objects to 4 ([67](bugs/67-slow-failovers.md), [73](bugs/73-no-witness.md), [74](bugs/74-copy-of-a-running-cluster.md), [103](bugs/103-many-deletions-on-a-full-log.md), [111](bugs/111-lookups-read-every-page.md), [113](bugs/113-index-fills-without-the-registry.md), [132](bugs/132-outcomes-fill-the-controller.md)).

## Other changes that users will notice

- In Rust, `next_batch` and `Step::Events` give a `Batch` in place of a `Vec`, and some callers must call `finish_batch` ([4](bugs/04-position-past-unwritten-output.md)).
- A stage that writes after its loop over a batch needs `WorkerOptions::explicit_finish` ([4](bugs/04-position-past-unwritten-output.md)).
- A relay makes more and smaller calls, and its full lanes may hold four times what they did ([41](bugs/41-relay-couples-streams.md)).
- A stage can no longer skip a result by ignoring the error of its write ([4](bugs/04-position-past-unwritten-output.md), [5](bugs/05-python-write-swallowed.md)).
- `write --txn` never exits with 3 ([12](bugs/12-commit-without-a-failed-write.md)), and one other case exits with 1 where it exited with 3 ([20](bugs/20-try-again-for-ever.md)).
- A container accepts one writer's name for every 24 KB of a log server's budget, where it was 2 KB ([15](bugs/15-named-writers-counts.md), [16](bugs/16-used-numbers.md), [106](bugs/106-bursts-take-the-place-of-names.md)).
- A deletion on a full log gets through after a change of leader. That changed the protocol and the controller's snapshot ([101](bugs/101-deletion-after-a-change-of-leader.md)).
- A log server needs a budget of eight journal files, where four were enough ([23](bugs/23-reserve.md)).
- `stream epochs` leaves out the epochs that retention has emptied. That changed the protocol, the controller's log and a container's log ([65](bugs/65-old-segments.md)).
- In a read-only cluster, a log's first takeover waits while two log servers are away and not declared lost ([68](bugs/68-accepted-stale-registry.md)).
- The check after a takeover also reads each partly truncated page of the index ([120](bugs/120-objects-behind-a-cut-page.md)). A stream's stored size leaves out a directory's half-written files ([124](bugs/124-half-written-file-passes.md)).
- A relay may hold a further 32nd of `--memory`, for small appends. Large ones that wait are limited by their owners, and no longer by the relay too ([127](bugs/127-relay-overdraft.md)).
- No object's size is a multiple of 512 bytes, and every takeover of a container that has objects lists them ([11](bugs/11-old-copy-of-storage.md)).
- Hosts that share a folder as long-term storage must run under one user id ([48](bugs/48-files-open-to-all.md)).
- An administrator's workers cannot join a reader's group until `client free` passes it on ([49](bugs/49-squatted-group.md)).
- A proxy that passes another name on to a node without security needs `--http-name` ([51](bugs/51-web-page.md)).
- A salvage usually waits until every log server has answered or is declared lost ([68](bugs/68-accepted-stale-registry.md)), and `salvage` fails at its end if any container does not answer ([65](bugs/65-old-segments.md)).
- A certificate may be followed by three others at most ([131](bugs/131-one-handshake-freezes-a-node.md)). A client's small calls are copied once more ([134](bugs/134-connections-keep-uncounted-buffers.md)).
- With security, a stalled reader counts for 128 KiB more, so it is closed sooner when a node's buffers run short. What TLS keeps of an unfinished record counts too, and clients' records are decrypted one at a time ([105](bugs/105-stalled-tls-connections.md)).
- Where snapshots take much of a log server's budget, throttling begins later and more abruptly, and a busy log has less room for large events. That changed the protocol ([110](bugs/110-large-snapshots.md)).
- The containers share 70 KB a second of writes to the registry for their manifests. With 80 busy containers, an object can wait about 1 s to count if each has 200 streams, and a minute if 10,000 ([115](bugs/115-manifests-fill-the-registry.md)).
- Every host reads two more small objects and a record of the registry every 2 s. One that puts objects also writes a receipt to the registry and the storage, about twice a second at most. The registry has two new records, and `LogServerRecord`,
  `StorageClaim` and `ContainerReport` changed ([74](bugs/74-copy-of-a-running-cluster.md), [114](bugs/114-no-deletions-from-full-storage.md)).
- Named writers' irregular numbers may be rewritten several times, in the background. That changed a container's log and snapshot, and the pages in objects ([108](bugs/108-forgotten-names-keep-pages.md), [111](bugs/111-lookups-read-every-page.md)).
- A replay may have to look up the numbers of earlier openings in storage, though they were never flushed. That changed how a container's log is applied ([128](bugs/128-short-openings-keep-their-numbers.md)).
- In S3, each put and listing takes one more round trip. An object that the manifest lists over 4 s after its put began waits for one more read ([11](bugs/11-old-copy-of-storage.md)).
- One bit of the badge's nonce says whether its host had passed the challenge ([114](bugs/114-no-deletions-from-full-storage.md)).
- In Python, an interrupted write or commit may finish while a signal handler runs, and an interrupted read loses its place in line to other threads ([122](bugs/122-signal-handler-and-another-writer.md), [135](bugs/135-signal-handler-joins-a-thread.md)).
- A client with a token and over 100 connections to one host may get heartbeats less often than it asks. With a `patience` far below the default, it can then take that host for silent ([141](bugs/141-heartbeats-take-a-host.md)).
  So can one with the default, if over about 10,000 of its connections have calls waiting at a host whose other work keeps taking 20 ms at a time.
- The other hosts relay what a full secure host turns away ([125](bugs/125-full-host-never-avoided.md)).
- If most hosts have lacked long-term storage for 30 s, the few that reach it get all the load ([129](bugs/129-most-hosts-without-storage.md)). They do even if they are slow or silent ([146](bugs/146-only-a-sick-host-has-storage.md)).
- The controller's snapshot changed. Cuts can take `transaction-bytes` a third past its total, and outcomes that fill it take more memory ([132](bugs/132-outcomes-fill-the-controller.md)).
- A container's window for transactions waits eight round trips to grow, after an entry was late at its narrowest ([138](bugs/138-window-hovers.md)).
- A slow or stalled disk gets smaller batches, and more syncs ([143](bugs/143-queries-behind-slow-disks.md)).
- A node that freezes just after one of its links has stalled is found up to 300 ms later ([144](bugs/144-late-messages-move-containers.md)).
- Without security, a stalled controller's log takes some of its servers' reserve for request ids and for opening streams ([150](bugs/150-no-deletion-without-security.md)).

Each bug's file has its smaller costs, under "Cost".
