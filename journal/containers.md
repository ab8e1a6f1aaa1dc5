# A container's data model

## Runs, spans and shelves

**The problem.** Tiering plans an object, uploads it for anything from milliseconds to minutes, and then records it. Meanwhile
the shadows in it are merged or aborted, and segments are truncated. The record must stay true.

| option | the record | applying it |
| --- | --- | --- |
| Segments and shadows are lists of extents | every moved extent, by its place in the log | looks at every extent of the backlog: about a million with 2 GB of 1 KB events, for each of a hundred objects |
| **A run keeps its identity when merged; a segment is a list of runs** | each run, and a range of it | looks only at what moved |

These costs were estimated, not measured. With runs a merge is also one push, whatever the transaction's size.

**One stream to an object.** With several streams in an object, a stream that is kept for ever pins the others' expired
bytes, and knowing when an object is free needs a count for each object, which grows with history. With one stream, and
numbers without gaps, retention frees a prefix, and nothing is remembered about any single object. The price is that a
cluster with thousands of quiet streams makes small objects: one for each stream and container every 10 s.

## One mark for a writer, not one for each segment

**The problem.** A terminal's key is drawn independently of the terminal, so it soon has a mark in every segment. By
arithmetic, the reference workload (50,000 writers, 64 segments, 3 hosts) ends with over half a million marks in each
container. Every snapshot carries them all, and is encoded on the thread that acknowledges.

| option | marks in a container | trouble |
| --- | --- | --- |
| A mark for each writer and segment | up to writers × segments | snapshots of 7 to 27 MB, by the encoding |
| One chain for each writer and container | writers | a sealed segment breaks the chain, and a named writer's replay cannot tell what was stored |
| One chain for each client connection | clients | not what was asked for: writers must outlive connections |
| **Marks by segment, dropped once the writer says that all up to them is acknowledged** | about writers | one more number in each append |

## Stamps need no clock

The design had the store issue stamps, and compare them with the marks that it had dropped. Stamps from one host are checked
by another, so that seemed to need clocks that agree. It does not, if a mark remembers *the stamp that came with the append*
and not the time at which it was stored. The retry of a forgotten event then carries a stamp that the container has
itself recorded as dropped, whatever any clock says. Clocks only decide how soon marks go.

## Throttling by room alone

The rate that is allowed falls with the square of the room that is left, below one half. It needs no estimate of how fast
tiering drains: the room settles wherever the two rates are equal. The index of what is in the log counts as room too,
because tiny events would otherwise fill memory long before the disk.
