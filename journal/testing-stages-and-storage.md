# An independent test of stuck stages, loads, idle streams and the writers' window

A tester who wrote none of these read each, and tried it through the Python client on three hosts, on a crowded machine. The build was from before the fixes of bugs 2320 and 2321.
The scripts are in [`stages-and-storage.patch`](unfinished/README.md). *Faults* are hosts and controllers that are killed, or frozen for 3 s.

No event was lost, repeated or reordered. Four bugs were found, all in skips and the watchdog.

## Stuck stages

In each run of `stuck.py`, three workers took 11,900 events with a `batch_timeout` of 1 s. They hung at random: before a change of state, before and after a write, inside a dead letter's block, and after a batch.
Meanwhile workers were evicted and killed, recent events were skipped, some twice, and the source was scaled, under faults.

| tried | verdict |
| --- | --- |
| Five such runs of stages: commits by each worker, aligned and shared, every 5 to 300 ms. They had 184 timeouts and 135 skips | K13 and K14 held. Each event that was not skipped had one output or one letter, in order, and each key's count was right |
| Two such runs of a sink, in SQLite | Skipped events were stored, both after the skip (bug 2320) and before it ([bug 2322](bugs/2322-skip-of-an-event-that-a-sink-has-stored.md)). Only the second run counted other faults, and had none |
| Skips in a compacted source, before and after a pass and two scales | Just those events were passed over. One that had been replaced, and one that had been passed, were refused |
| A skip in a join's second source, repeated. An id inside an event. A reset | Held. The id was refused, and the event came again after the reset |
| A skip of the event that a worker has just written output for, and then `stop` | Nothing of it was committed, and the lag went to 0 |
| An idle stage, blocking and asyncio, with a timeout of 0.5 s. A stage that only changes state, with 2 s | Neither was taken for hung |
| An event of 135 s with default timeouts: plain, in a shared transaction, and as a dead letter | It is done twice, and committed once after 270 s |
| The same, followed by `stage.stop()`, and a new loop after the error | Bug 2321: three tries committed nothing. With `batch_timeout=600` the first did |
| `state_from_group`, from a group with a skip waiting | [Bug 2323](bugs/2323-a-copy-forgets-skips.md) |

## Loading state

`load.py` loads 30,000 keys of 1 KB, written in three rounds with a scale after each. Loaders were killed, evicted, and frozen until after the load, while others joined and streams were scaled. Each key's first input recorded the state that it met.

| tried | verdict |
| --- | --- |
| Two loads from a compacted stream that was being rewritten, with 6,700 keys deleted | K15 held for every key |
| Two from a group, with as many deleted, and 299 timers | Held, and each timer fired once |
| Two from a stream that was also a source, and was still being written | Held. Each key went on from its loaded value to its last |
| A load that stops between a value and its tombstone, while the table is compacted with tombstones kept for 1 s | The tombstone stayed until the load had passed it, and the key was deleted |
| An event without a key, one of 5 MiB, and an empty value | The first two stopped the load until they were skipped. The third was loaded |
| During a load: a worker without the origin, a reset, deleting the origin, and running, clearing or deleting the old group | Each was refused. A forced deletion of the old group's source deletes the new group too, as the refusal says |

A seventh load gave no verdict, since the script crashed on a node that another script had killed. Nothing recorded whether a pass of compaction fell inside any of the six.

## Idle streams

The cluster had 2,300 idle streams with 9,200 segments, so reports were brief and retention took several turns. Other streams were written once, just before a host was killed or frozen, all controllers were killed, or both.

| tried | verdict |
| --- | --- |
| Tiering, limits of age and bytes, and compaction, also when set afterwards, and on streams that only a transaction wrote | All ran |
| Five idle readers of each stream, after three earlier ones on the same connections had ended | Each had every event within 0.1 s of the writer's flush |
| 24 streams with commits, long aborted transactions, scales, retention and compaction, under faults. After 45 idle seconds every host was killed, and all was read | No live event was missing. Some streams kept up to 2.2 MB more than was readable, which was not traced |

## The writers' window

In three runs of `window.py`, six writers sent 330,000 events, and about 250 transactions wrote to two streams. Three writers were named, and four shared a client. All log servers were frozen for 0.2 to 1.2 s at a time, to make answers late, under scales and faults.
Every key was whole and in order, every transaction was whole or absent, and no flush took over 2 s. No counter showed that a window was full.

## Not tried

- **Subsets.** They begin above 100 hosts, and no setting lowers that.
- The limit on writers who outrun their stage, which needs an overloaded host.
- Rust, HTTP and the command, for skips, evictions and loads. Workers of release 0.3.0. A secure cluster.
- A backup or a restore during a load or with a skip waiting. Restores of state that last for minutes (K16).
- Partitions, lost disks, and failures of long-term storage.

## Objects recorded in steps, and the incremental collector

A second tester, who wrote neither, read 5f1b4f84 ([the container's lock](container-lock.md)) together with a586a21a, and ran a release build that has both. No bug was found.

### By reading

| between two steps, or in the inbox | why no event is harmed |
| --- | --- |
| A collection | The collector takes the mutex for each stream's look, and counts as unused only objects before that look's `next`. Holes have the same bound. A change that it takes early is looked at after the last step |
| A manifest, a scrub or a spot check, none of which takes the mutex | The object stays in `unrecorded` until the last step, so the manifest names it. The others delete nothing |
| A takeover, a snapshot or the log's truncation | Each append has its own record, and is answered once that is durable. The rest are in no state, and are sent again |
| An abort, a seal or retention | Each append is judged in its own step, against the state as it then is |
| The stream's deletion | The remaining appends have no destination, and fail. Only a deletion removes a stream's shelf, so what the collector remembers of a live stream stays true |
| A sender's appends are sent through the log | All that it still has go together, in order. An append enters an object only at the end of a run that has nothing in the log |
| A backup | It reads segments up to a cut, and no held append |
| The sort by segment | It is stable, and leaves named writers' appends in their order. An anonymous writer has a mark for each segment, and `acknowledged` only rises |
| A larger write, or a question about marks, overtakes the inbox | Both empty it first, under the lock. A seal does overtake it, and the append is then answered as sealed |

### On real processes

The benchmark ran three hosts with the embedded registry and files in memory, on six cores of a crowded machine. It used `servers`, `load` and `merge`, so the workloads had `client_machines = 1`.
The first four runs lasted 90 to 130 s, with 20,000 or 50,000 writers, events of 100 to 500 bytes, 25% or 40% of transactions aborted, one or two scales, `retention_s` of 45 or 50, and no limits on latency.
*Further steps* is `object_recorded_in_steps`. It and the deletions were sampled every 2 s, so a crash hides a few.

| stages; segments | faults | events, all verified | takeovers | further steps | objects deleted |
| --- | --- | --- | --- | --- | --- |
| 2 of 6 workers; 96 to 192 | Crashes of owners, a host, workers and all servers, one at a scale and one at a commit. A pause | 1,078,819 | 24 | 0 | 153 |
| 2 of 32; 320 to 512 | The same | 1,350,599 | 23 | 40 | 169 |
| 1 of 48, aligned; 768 to 1,024 | Four crashes of owners, one of workers and one of all servers. A stutter, dropped clients and slow storage | 2,399,033 | 31 | 1,846 | 93 |
| 1 of 48; 900 to 1,024 | 16 aimed freezes, and a crash of workers | 2,601,426 | 72 | 442 | 1,232 |
| `instant.toml` at load factor 0.05 | None | 39,911 | 0 | not noted | not noted |

No run had a violation, and all drained. In the third, an object held 2,300 appends on average. The last made 65,990 commits. It missed its four limits on the 99th percentile, with 87 ms from end to end against 50, but it ran at the lowest priority beside other work.

For an aimed freeze, a script polled a host's metrics until `log_bypassed` had risen by exactly 512 for each further step, and then stopped the host for 4 s. The signal takes a moment, so the recording may have ended first.
A standby took 102 backups during that run, and `backup verify` found the last one whole.

### Not tried

- On real processes: a stream's deletion between two steps, a kill that is aimed there, and a collection that is known to fall there. The unit test in `core/tests/recording.rs` has the last.
- Restoring one of those backups.
- Named writers, Kafka's clients and HTTP through the inbox. Events too large for the log, detours and compaction.
- etcd, TLS, lost disks, and the loss of unsynced writes.
- The rest of both commits: tickets' keys, the read cache, brief reports and the controller's passes.
