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
