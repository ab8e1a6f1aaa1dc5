# Backups

A user who had only long-term storage left could read none of 13,373 events, and no backup of a running cluster restored. This is the design that mends that. [docs/backups.md](../docs/operate/backups.md) is the manual.

## The choice

A backup is a privileged client. It reads each segment up to a cut, and writes the bytes in the store's own object format. It logs nothing in the cluster but an ordinary cut.

| other design | why not |
| --- | --- |
| Force tiering, and copy the objects and a snapshot of each log | A standby would force a small object from every container each second, and must pin objects against collection. Snapshots are not of one cut: they hold shadows, half-merged commits and orders, which a restore would have to reconcile. |
| Hosts upload to the target themselves | It scales further, but every host needs the other site's credentials, and a slow target is then inside the hosts. |
| A format of its own, replayed into the new cluster | The time of a restore grows with the history, or hosts need a second path for reading. |
| A second running cluster that mirrors the first | It costs a cluster, and needs a way to write at given offsets and to hide all beyond the last cut. |

## How it works

**The cut.** The leader encodes its streams and groups, the *catalog*, in the turn in which it logs the cut. So the groups' positions are those of exactly the commits before the cut, and the cut waits for their merges. A commit that is decided
but not merged is thus whole, and an undecided one leaves no trace. A changelog is a stream like any other. A finished base is copied as a hidden stream, and an unfinished pass is dropped.

**Named writers.** A container's record of a name includes numbers that the writer says it has stored elsewhere. A cut reaches containers at different moments, so that record at the cut can name an event that lies beyond the cut in
another container, and a replay would skip it. Pausing the writers would mend that, at a cost to them. Instead each container keeps a *feed* in memory: an image of its names from before the cut was asked for, and then each append's own numbers, with its offset.
The backup divides those by the cut. A feed that falls behind or loses its owner is begun again.

**Objects.** They lie in `cluster-HEIR/`, where the *heir* is an id drawn at the first backup. Each run of the command is a maker with its own nonce, so no two runs write one name. Segments' indexes are paged into the objects,
so a backup's *index* grows only with the logarithm of the history, and is written whole each time. No index refers to another.

**No locks.** A run writes its name, lists the target, and stops if it sees a later run or a promotion. It looks again after each index. A promotion writes its mark, and then sees that its backup is still the newest. A prune reads the indexes, and only then
looks for that mark. This needs only that a listing shows what has been written.

**Restore.** It builds a first snapshot, or *seed*, for each log, stores those beside the objects, and then creates the cluster as `init` does. No log has a new kind of record. Every segment is sealed at the cut, and ids are skipped,
so nothing new has the id of anything that was lost. The controller remembers each *ancestor* with its cut, and a client accepts an ancestor's position only up to there.

**Truncation.** Nothing is pinned. A backup that finds its bytes gone takes a new cut, keeps what it has, and asks the leader to hold retention and compaction. That hold is a lease of 10 s in the leader's memory.

## What the tests found

- A first run that died before its first index left objects in a folder that no later run knew. A run now saves an empty index before its first object.
- A run that had been superseded deleted that index, or went on uploading after a prune had forgotten it. Its objects were then never collected.
- A superseded run deleted its last index, which a prune might just have kept as the newest. No backup was then left. It now does so only once a later run has one.
- A prune beside two runs deleted objects that the later one needed ([bug 311](bugs/311-prune-beside-two-runs.md)).
- Reading the code showed that a standby would go on writing indexes into an emptied location, with a healthy lag.

## What it costs

`make bench-standby` on 32 cores, with a target whose every call takes 100 ms. The target's own CPU is not counted, and the standby's is.

| `pipeline.toml` | first pair | second pair |
| --- | --- | --- |
| servers' CPU seconds, without a standby | 120.6 | 89.2 |
| with one, and its own | 116.3 + 9.8 | 100.5 + 9.8 |
| share of the score that it costs | 4.3% | 19.1% |
| lag at p99 | 1.76 s | 1.46 s |
| acknowledgements at p99.9, without and with | 18.3 and 22.5 ms | 17.5 and 21.8 ms |

Every run met the workload's limits. The two pairs together cost 11%, but the runs without a standby differ by more than that, so **the goal of 15% is not shown.**
The standby's own time is mostly the kernel's, in copying to and from sockets.

A promotion took 2.3 s with 1 GB of history, and 2.3 s with 20 GB, from starting the nodes to reading a new event.
