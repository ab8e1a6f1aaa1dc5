# Loading and restoring state

The manual is [docs/guides/state.md](../docs/guides/state.md#loading-state).

## The problem

With a million balances written first, and read as a second source, 48,974 of 50,000 payments reached the stage before their balance. A new version of a stage could not take the old one's state.
With 16 MB of memory, restoring 0.3 and 3 million values took 1.5 and 41 CPU seconds, and [a long restore started again](bugs/2201-long-restore-starts-again.md).

## Loading

| option | verdict |
| --- | --- |
| Read one source to its end before the others | The table is a source for ever, and a worker that gets keys later cannot tell whether they are loaded. Compaction makes "its end" move |
| Restore from the origin first, and then from the changelog | Nothing is copied. But the origin and every tombstone must be kept for ever |
| A command that writes the changelog | Only a member may, and a second step can be forgotten, or run twice |
| **The origin is a source until each key range is marked loaded, and members copy it.** Chosen | Positions, hand-overs, fencing, the guards against deletion, and backups all apply unchanged |

The whole group waits for the last range. Letting each range start by itself would be sooner, but then the worker's main loop would need a second kind of input. As it is, the load is over before a `Worker` exists.
The mark is explicit. Comparing the position with a fixed cut was the first design, and is wrong: once compaction has passed the cut, a position past it may still lie in a base that has unread keys.

Copying a group that runs would need its changelog as of its positions, which compaction does not keep. So the old group must be stopped, and is refused while the copy lasts.

## Restoring

A changelog is in the order of writing, which is random by key. Each sweep of spills therefore rewrote the whole file, and there is one sweep for each memory's worth of state.

| option | verdict |
| --- | --- |
| **Once memory is full, sort the rest in runs, and merge them into the file.** Chosen | Each entry is written twice, and state that fits in memory pays nothing |
| Restore one narrow range of keys at a time | A host goes through a whole segment for each, so the square only moves to the hosts |
| An LSM tree in place of redb | It would help a running stage too, but needs a folder and threads of its own. It was not measured |

The schedule of timers had the same fault, and goes through the same sort.

## Measurements

`make bench-large-state`, with one worker, the default memory, and values of 200 bytes that do not compress. It had 20 cores of a busy machine, at high priority, and its files were in memory. Every run is listed.

| keys | a load from a stream | a load from a group | a restore | for each key |
| --- | --- | --- | --- | --- |
| a million | 1.09, 1.03, 1.34, 1.34 s | 1.18, 1.32, 1.41, 1.29 s | 3.3, 3.5, 4.1, 4.2 s | 3.3 to 4.2 µs |
| five million, under the profiler | 6.7 s | 6.8 s | 33 s | 6.6 µs |
| ten million | 11.9, 13.5 s | 10.7, 13.7 s | 96 s | 9.6 µs |

Two more runs at ten million were stopped before their restores ended. The worker's memory peaked at 240 and 275 MB. The restore was not timed without the sort, so its gain alone is not known.

Loads are proportional. **Restores are not yet:** ten times the state took 24 times as long. Two fifths of the smallest state never reach the disk, which explains part of that. The machine also grew much busier during the largest run.
The profile at five million is flat: libc's allocator and copies take 30%, and redb's insertion of one key at a time most of the rest. A test holds the bytes written for each key to within a factor of two over an eightfold range.
State that fits in memory is restored at 0.3 µs a key, so the next step is to serve reads from the merged run itself, with an index of its blocks, and leave redb to later changes.

## What is left

- A worker that has loaded its keys reads them back from the changelog.
- A running stage whose state is far larger than its memory still rewrites a page for each key that it changes.
- A worker takes no input for any key while it restores some, and there are no standby copies.
