# Keyed state and compaction: the design

**Nothing here is built yet.** Every figure is an estimate. The rules in "What must be true" are to be modelled in `specs/src/group.rs` first.

## The problem

A stage has nowhere to keep a balance. Tried as a new user would, with a changelog that is restored at start, all 200 balances were wrong and 29% of the money was missing. With no fault at all, a second worker that joined and left made 48 of 100 counts wrong. The stage was never told that keys had come or gone, or that a batch had been rolled back.

The aims: state commits with output and positions; a worker takes over a million keys in 2 s, however often each was updated; a compacted stream settles at twice its live data; a stateful pipeline keeps 70% of the score, and a stateless one 97%.

## Where state lives

| option | for | against |
| --- | --- | --- |
| **A changelog stream that the group owns, with the input's keys, and a local cache.** Chosen | State is ordinary output, so atomicity, scales, tiering, cuts and backups need nothing new. A get is local | A takeover reads its range. It needs compaction |
| Tables in containers, read and written by calls | No restore | A round trip for each miss, on the servers' CPU, which is the score. Containers would need an LSM tree, and a second kind of merge |
| State in the controller's commit record | Trivially atomic | One thread, and snapshots of all state |

## What must be true

1. **A key's state is written only by its holder.** The controller already lets only the holder move a position. A commit that writes state therefore always carries an advance over all the keys that it wrote, even an empty one, as when only a timer fired.
2. **Nothing of an earlier holding commits later.** An empty advance would pass again if a member released a key and got it back. So releasing keys, like leaving or being replaced, aborts the member's undecided transactions.
3. **A new holder restores up to a cut that it takes after the grant.** A commit is answered before it is merged, so the changelog's visible tail is not enough. A cut queues behind the merges of every earlier decision, and by rules 1 and 2 there is no later one for these keys. The cut measures only the segments that overlap the range, or 3,000 workers starting together would order 768,000 measurements.
4. **The cache holds only committed state.** A transaction's puts and deletions stay in an overlay, which reads see first. Only each key's last value is written, at the commit, so a hot key costs one event for each commit. A commit moves the overlay into the cache, and an abort drops it. Overlapping commits stack overlays. A full overlay brings the tick forward.
5. **One rule for every doubt.** After an unknown outcome, a rejoin or a grant, the worker ends its own transactions, drops its overlays, asks for its share, and replays the changelog from the cache's position to a fresh cut. Replaying values that it has already is harmless, provided that it goes on to the cut before it reads any.
6. **The cache is disposable.** It is never synced, and never outlives its process, so there is no stale or damaged cache to detect at a start. An error from it discards it, and rule 5 rebuilds it.

Timers and expiry are fields of the key's one changelog value: `(value, expires_at, timers)`. So they commit, roll back and move with it, and a timer fires once because its removal commits with what its firing wrote. The cache keeps an index by due time. An idle worker gets a batch with no events when a timer is due. Expiry is a timer that deletes.

A group with several sources has one set of holders and a position for each source, since all streams hash keys alike. A group that keeps its positions in the user's database gets its member's generation as a fencing token with each grant.

## The cache

A million keys in 2 s leaves 2 µs for each, which a hash map meets (about 0.2 µs) and random inserts into a B-tree on disk probably do not. So the cache is a hash map up to a memory limit, and spills in sorted batches to an embedded store, ordered by key hash so that a released range is one range deletion. `redb` is a dependency already; `fjall` is an LSM tree and should spill faster. Measure both on 20 million Zipf keys.

## Compaction

A segment is a run of bytes, positions are byte offsets, and a key's latest event may lie in any later segment, on another host.

| option | for | against |
| --- | --- | --- |
| Workers write all their state again now and then, and retention drops what is older | No server work | Only for state, only while workers run, and users' streams need compaction too |
| Each container rewrites its segments in place, with gaps | Positions are untouched | A sealed segment needs its successors' keys from other hosts. Old segments stay while they hold one live key, so a restore walks every epoch. Spans, pages and collection all learn about gaps |
| **A base and a tail.** Chosen | Segments stay immutable, and ordinary truncation gives storage and old segments back | A reader has two places to read from |

The *base* of a key range is a hidden, sealed segment with the latest event of each key before some cut. Each keeps its *origin*, the segment and offset at which it was written, which is also its stable id. They lie in the order of their origins. Along one key's history that order is the order of writing, since a successor's id is higher than its predecessor's.

- **A pass** takes a cut, reads the old base and the tail up to the cut, and writes the survivors as a new base, straight into objects. One controller record then swaps the bases and truncates the range at the cut. Before that record nothing has changed, so a crash leaves only garbage. Open transactions are in shadows, and merge after the cut.
- **It runs** on the host that owns the range's segment, as bulk work, when the tail is as large as the base. That bounds the size at twice the live data and the writing at twice the input. A pass with too many keys for its memory takes half the range.
- **A reader** whose position is before the truncation reads the base's events whose origins are at or after that position, and then the tail. So a position keeps its form and its meaning, and a swap during a read only makes the reader look again.
- **A deletion** is an event with a tombstone flag, in the free top byte of the payload's length, beside a flag for headers. The first pass drops the key's values. The tombstone stays until every group has passed it and a set time has gone by. A saved position from before a dropped tombstone is refused as truncated, since its reader would miss the deletion. A read from the head must note the base that it began on, or it would be refused too.

Collection now keeps everything from a stream's oldest object that is in use. A base therefore gets a stream id of its own, as the pages of named writers' numbers have objects of their own.

## Order of work

1. Flags and headers in the event, and the model of rules 1 to 3.
2. The changelog, the cut of a range, the overlay and the cache, in Rust and then Python, with the simulator's check of every balance.
3. Bases. Until they exist, a restore grows with the history.
4. Timers, expiry, several sources, look-up of one key, reset, and dead letters.

## Doubts

- Each worker writes its changelog to one or two segments, where its output goes to 256, so state should add few shadows. With 20 million accounts most keys change once in a commit, so it adds about 60 bytes to each 1 KB event.
- Python calls the state twice for each event. If that halves a stage's rate, the overlay becomes a Python dictionary that is handed over once for each batch.
