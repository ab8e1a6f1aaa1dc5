# Keyed state

The manual is [docs/state.md](../docs/guides/state.md). The rules are in [client/state](../crates/client/src/state/mod.rs), and their model in [specs](../specs/src/state.rs).

## The problem

A stage has nowhere to keep a balance. Tried as a new user would, with a changelog that is restored at start, all 200 balances were wrong and 29% of the money was missing. With no fault at all, a second worker that joined and left made 48 of 100 counts wrong. The stage was never told that keys had come or gone, or that a batch had been rolled back.

The aims: state commits with output and positions; a worker takes over a million keys in 2 s, however often each was updated; a compacted stream settles at twice its live data; a stateful pipeline keeps 70% of the score, and a stateless one 97%.

## Where state lives

| option | for | against |
| --- | --- | --- |
| **A changelog stream that the group owns, with the input's keys, and a local cache.** Chosen | State is ordinary output, so atomicity, scales, tiering, cuts and backups need nothing new. A get is local | A takeover reads its range. It needs compaction |
| Tables in containers, read and written by calls | No restore | A round trip for each miss, on the servers' CPU, which is the score. Containers would need an LSM tree, and a second kind of merge |
| State in the controller's commit record | Trivially atomic | One thread, and snapshots of all state |

## What changed between the design and the code

The model has six rules, and a count drifts without any one of them. Its commits move no position, because a commit that only fires a timer does not.

| the design said | the code does | why |
| --- | --- | --- |
| After any doubt, replay the changelog to a fresh cut | Abort each transaction that has changes, and read the answer: aborted, committed or forgotten | It is one call, and the cache needs no position. Only "forgotten" restores |
| A release aborts the member's transactions, and every commit of state carries an advance | The worker settles its transactions before it releases | Old `Release` records must do what they did. The commit protocol gained one check: only a member may write its group's changelog |
| (nothing) | Keys are dropped before the release is sent, and a cancelled release is repeated until it is answered | Keys can go away and come back before the answer. A late release could otherwise take keys whose timers the worker then fires. The check of positions hid both from stateless stages |
| (nothing) | The changelog is created at the first commit that changes state, and each share says whether there is one | The obvious program has no `state=True`, and a stateless stage makes no further call |
| A Python dictionary as the overlay, if calls are slow | The worker lends its state to each batch | The trouble was the worker's lock, and not speed. Under `asyncio.gather` one task holds it in a write while another calls `state.get`, which cannot wait |

Timers and expiry are fields of the key's one changelog value. One schedule, by due time, covers the overlays and the cache together, and a rollback puts back the times that it undoes.

## The cache

| choice | taken | not taken |
| --- | --- | --- |
| In memory | A B-tree by key hash. It gives scans that survive changes, removal of a range, and sorted spills | A hash map should be quicker, but a whole takeover of a million keys takes 0.4 s of the 2 s allowed |
| On disk | redb, in a file without a name, so that `kill -9` leaves nothing behind | fjall needs a folder and threads of its own. It was not measured |
| Spilling | One sixty-fourth of the map at a time, sweeping through the hashes | All at once would pause the worker for longer than a commit may take |

redb checks no checksum on an ordinary read, so a damaged page could have made a key look absent, and a balance restart from zero. Its backend here keeps a checksum of every block in memory.

## Measurements

`workloads/balances.toml`, with TLS and etcd, on a quiet machine of 32 EPYC cores. The runs alternated. There were two of each, and all passed.

| | score | commit p99 | log bytes for each byte | peak of a host's memory |
| --- | --- | --- | --- | --- |
| `state = false` | 17,739; 17,632 | 15; 14 ms | 5.55; 5.45 | 1,811; 2,297 MB |
| `state = true` | 14,963; 14,496 | 68; 138 ms | 6.58; 6.53 | 2,602; 2,710 MB |

So state keeps 82 to 84% of the score. The guess was about 95%, since a change is 47 bytes beside an event of 1 KB. The gap has not been profiled. Changes are sent at the tick, so they take the log's three copies where
output goes straight to an object, and three more streams of 64 segments are tiered and compacted. The same sending at the tick is the likely cause of the longer commits.

A million keys, with one worker (`make bench-state`, `make bench-state-kafka`):

| | takeover after 1 update of each | after more | events a second |
| --- | --- | --- | --- |
| Anabranch, on 8 cores of a busy machine, with data in memory | 0.37, 0.43, 0.47 s | 0.38, 0.52, 0.68 s after 30 | 268,000 |
| Kafka Streams 4.4, on the same | 1.47 s | not finished in the time | 88,000 |
| Kafka Streams 4.4, on the quiet machine | 1.30 s | 6.48 s after 5 | 142,000 |

Kafka's brokers did not fsync, its time leaves out the rebalance, and it has one run each. Its changelog kept the default settings, under which so little is not compacted. Our worker's process peaked at 246 MB.
The one run with 100 updates hit the benchmark's own limit of 120 s for a hung call, which now applies to each step.

The later runs had 8 cores each of one quiet machine, side by side:

| | takeover after 1 update of each | after more | events a second | peak memory |
| --- | --- | --- | --- | --- |
| a million keys | 0.31, 0.29, 0.33 s | 0.57, 0.55, 0.24 s after 100 | 308,000 | 234 MB |
| four million, which spill | 5.7, 4.6, 6.5 s | 8.2, 4.5, 4.6 s after 2 | 90,000 | 244 MB |
| Kafka Streams, a million | 1.36 s | 12.5 s after 10 | 93,000 | |

On an overloaded machine the takeovers after 100 updates took 1.29, 0.81 and 0.53 s, and four million keys took 264 MB. So memory is bounded, and state on disk costs three to four times as much for each key.

**A pipeline without state.** The commits of this work lie among others that changed the score, so no two of them bracket it. Instead all eight were reverted from a2d0e9bb: state, compaction, headers, the index of times and the changes to groups.
`pipeline.toml` ran for 20 s with commits every 5 s, with TLS and etcd, alternately on the quiet machine. All runs passed.

| | scores, in order | median |
| --- | --- | --- |
| without | 14,913; 18,405; 17,955; 18,417 | 18,180 |
| with | 16,275; 18,851; 18,927; 17,926 | 18,390 |

No loss shows. The first pair came straight after the builds. The others differ by +2.4, +5.4 and -2.7%, so a loss of a percent or two could hide in the noise.

## Dead letters, sinks and rejoining

- **A dead letter needs a savepoint.** A plain "write this event elsewhere" would commit the debit of a transfer whose credit had failed. Aborting, and diverting the event when it comes again, would cost a whole transaction for each bad event.
- **A sink is fenced by its position.** The design gave it a generation to store with each grant. Comparing the stored position with the batch's start is as strong, needs no step at a grant, and also covers a rollback and a restored database. Fixed slots spare the user from splitting ranges in SQL.
- **A sink's start is kept by its group.** Each worker used to look up the tail for itself. An independent check found that events were then skipped if the first worker died before it had stored a row. The group's position would not do either, since a restored database can be empty after that has moved.
- **A rejoin needs a little memory.** "Unless a member has the name now" would let an old release come back once its replacement was stopped. A group remembers the last 256 names that left. A refused rejoin first answered `Replaced`, which the client took for a join that had been cut short. An older test caught that.
- **Lag in seconds** comes from each segment's past lengths, and not the stream's, so that one stuck worker shows.

The simulator's first failure was its own: a storm sets clocks back by up to an hour, and timers rightly waited. The scenario now puts the clients' clocks right after the storm.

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

## What comes next

1. Restore state that spills in sorted runs. It goes through the map key by key, at a quarter of the speed.
2. Report workers' memory in `balances.toml`. Only `make bench-state` measures it.
3. Profile the 17%. Start with fewer changelog segments, and with sending changes before the tick.
4. A worker that is given more keys stops reading its own until it has restored them, and a restart restores everything. With state of many gigabytes, both will matter.
5. The stateful scenario does not run under late copies of calls, nor with several sources or sinks. Those have tests of their own, with fewer faults.
6. The status page shows lag only in bytes. A sink's number of slots cannot change.
