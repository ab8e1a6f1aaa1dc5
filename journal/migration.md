# Opening what release 0.1.0 stored

**The problem.** Users have data of 0.1.0, and the fixes of bugs 73 and 74 change both logs and the registry. A snapshot is the state in memory, encoded without
names, so nearly any change to that state changes the format. Several such changes were under way at once, and more are planned before the next release.
Each also had to edit a hash in `model`, which rebuilt every crate and conflicted with all the others.

## How old bytes are read

| option | cost | verdict |
| --- | --- | --- |
| Frozen Rust copies of the types, with `From` | The three formats have 51, 65 and 29 structs and enums. A change deep in the state needs a conversion for each type above it, in reach of its private fields. Each release needs another set | Not built. It was the first plan |
| Frozen copies of only the types that change | Less code, but the same conversions of all that lies above | Not built |
| An encoding with tags, such as protobuf | It does nothing for bytes that are written already | See [versioned-formats](versioned-formats.md) |
| Decode to a tree of named values, edit that, and decode the tree | A node of the tree is many times the size of its bytes, and a mistake shows only on a value that has the variant | Not built |
| **Freeze the types as a schema, and rewrite bytes by name** | 930 lines beside the tracer that we had. A change is one line | Chosen. It is Avro's idea of a writer's and a reader's schema |

The test of formats already traced every type in full, and threw all but a hash away. Written out as text, the trace is the frozen types. All nine frozen schemas hash to the
fingerprints that 0.1.0 has in its source. The released schema is matched with today's types once, before any value is read, so a forgotten rule fails a unit test whatever the fixtures hold.

Measured in a build for tests (`opt-level = 1`), as the best of 200 runs over the recorded replays:

| | decoded as it is | migrated and decoded |
| --- | --- | --- |
| 24 containers' snapshots, 75 KB | 0.63 ms | 1.78 ms |
| one append's record | 0.33 µs | 1.9 µs |

Matching a container's types takes 4 ms, once in a process that meets old data. A cluster with 20,000 segments, killed in the middle of an import, was whole 0.8 s after the new build started.
Nothing is added to the path of data that is in today's format. The one `Store` record costs two bytes more than the eight that it replaces: 52 bytes for an append, against 50.

## When they are converted

| option | why not |
| --- | --- |
| A command that rewrites every log and record | It must take over every log, so it is a host and a controller in one. Each write is a step at which it can crash |
| Each node upgrades the cluster when it starts | One new node, started by mistake beside a running cluster, would keep all the old ones from ever restarting |
| **Read old data where it lies, after one write that hands the cluster over** | Chosen. Every entry and every registry record has its version already |

The write is to the record that every node reads first. A log's first new owner then takes a snapshot, so the next release need not read 0.1.0's records.

## What a schema cannot see

An upgraded cluster replays old records with new code. If `apply` now numbered orders differently, the controller and its containers would disagree, and every layout would still match.
So the release was patched to write down its state, 64 records and its next state, during 99 simulated tests and 40 storms. Of 8,969 such replays, 32 reach every variant and collection
that any does: all 32 of the controller's records, and 20 of a container's 21. `GiveUp` is missing, which shares its code with an order that is there.

The real cluster's files reach 11 of a container's records after its last snapshot, with pages of both kinds in objects. Its story was meant to bypass the log too, and a count of
the records showed that it had not. Pages in the log need 98,000 extents, which were expected to take over a megabyte. With 500 shadows and repeating events, they take 134 KB.

## Checked with the real 0.1.0

On etcd, an import of 1.5 million events by a named writer was killed twice, with the whole cluster. `upgrade` refused while the old nodes ran. The old release started again after a new node
had been refused. `upgrade` was then killed 15 times, after 0 to 28 ms. Each old role stopped with a message that names both versions, and changed no file. The new build resumed the import, and
had every event once and in order. `up` was checked in the same way, with a saved cut.
