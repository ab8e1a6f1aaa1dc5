# Compaction, reading from a time, and faster reads

[keyed-state](keyed-state.md) has the first design: a base and a tail. This is what changed in building it. The figures are from one overloaded machine, with the cluster's files in memory.

## Compaction

| question | chosen | instead of | because |
| --- | --- | --- | --- |
| What is a base? | A hidden stream, written by ordinary transactions | A hidden segment that a container writes straight into objects | Containers, tiering and collection needed no change at all, and deleting a stream already frees its objects |
| Who writes it? | A client beside each host, on its own thread | The container, as bulk work | After a scale, a range's events lie on several hosts, and the client already reads through failovers |
| How much is one pass? | The whole stream, in one part for each segment | One key range | The head stays a cut, so truncation and forgetting are retention's code. The price is that one absent container holds up the pass, and cold ranges are rewritten with hot ones |
| What if a part is written twice? | Its bytes follow from the pass, and only the first copy is read | Leases | Nothing to expire or to fence |
| How is a fresh reader told from one that has missed a tombstone? | A place in the base notes the pass on which its reader began, in the unused container number | A new format of positions | Saved positions stay valid. Tombstones wait for groups, but [not for copies of their positions](bugs/232-saved-group-position-misses-a-deletion.md) |
| Where is the setting? | A call of its own | `StreamSettings` | `configure` replaces all settings, so an older program would have switched compaction off |

**A read up to an old cut** was the case that the design had missed. A key that was written again after the cut has lost its earlier event, so leaving out later events leaves out the key.
Such a read is now refused, and a read up to the present moves its end to the pass's cut.

**Mistakes.** A place that spanned several places of `until` was checked against only the first, which a test found. A reader at the head whose first part was empty looked for a newer head for ever, which reading the code found.
The storm test then passed for seeds 0 to 11 and 100 to 399.

**Size.** A million keys of 53 bytes, each written 100 times, settled at 63.0 MB for 53.0 MB of live data. The difference is the ids in the trailers.
Straight after each of five floods of updates, a reader from the head got 4 to 8 million events, in 1.2 to 3.0 s on busy cores. On eight quiet ones, three floods left 4 to 10 million, read in 0.9 to 1.5 s, against 0.16 s after one update.
So a pass lags a flood by some seconds: up to 1 s until it begins, 0.5 s until hosts ask, and then two readings of its input.

## Passes that fail

A part's first copy is the only one that is read. If that was damaged, each retry committed another whole copy and failed again, 5 s apart and for ever, and only hosts' logs said so.

| option | verdict |
| --- | --- |
| Give up a pass after a set time | A large stream would never be compacted |
| Give it up once its base is several times its input | It needs no new message, but one bad part of 256 takes an hour to show, and there is no reason to tell |
| **Compactors send their failures with each request for work** | Chosen. A new leader learns of them within a second, and nothing is logged but the giving up |

A compactor now commits a part once, and retries only the reading back. A failure to read the input writes nothing, so that pass stays, and is a problem in the status.

## Events without a key

They all have the empty key, so compaction kept only the last. Hosts could refuse them, as Kafka's brokers do. But containers do not know a stream's settings, a detour does not even know its stream, and events from before compaction was switched on would still go.
So a pass keeps them all, which loses nothing by any path. The command also refuses them, since there a forgotten flag is enough to leave out every key.

## Whether `LOG_ONLY` needs a right

Any client can ask that its transaction's appends take the log, even in a container that is behind. That gives it nothing new. A plain writer's appends always take the log, and so do a transaction's small ones as a rule.
Such an append still flushes what its sender had held, takes its turn in the fair queue and is throttled, so it can neither reorder events nor fill the log. It was left open, on a reading of the code.

## Reading from a time

| option | verdict |
| --- | --- |
| Bisect by the events' own times | Wrong as soon as times are out of order, which an output that keeps its input's time makes usual |
| Periodic cuts at the controller | They give the time of arrival, not the event's, and cost orders for every stream |
| A task that indexes new events in the background | It would fetch again what went straight to objects |
| **The latest time in each record that stores events** | Chosen. Every event's header is being checked anyway. It costs 8 bytes of log for each append |

In 20 GB and 16 segments, the first event came after 30 ms at the median of 20 tries, and 763 ms at worst. Another run gave 33 and 476 ms. The worst is unexplained, and misses the aim of 100 ms.

A later search for the cause could not bring it back, with the same hosts and a load average of 50 on 24 cores:

| | tries | about | worst |
| --- | --- | --- | --- |
| 6 GB | 30 | 20 ms | 46 ms |
| the same after 35 idle seconds, since the first guess was a connection that had been closed | 12 | 23 ms | 32 ms |
| 20 GB | 100 | 25 ms | 82 ms |
| the same after a scale, which leaves a quarter of the index | 30 | 65 ms | 80 ms |

Nearly all of the time is the search, and not the first delivery. By one host's count, a try fetches about 50 MB of blocks, or 90 MB from sealed segments. On [memory that the hypervisor has yet to back](fresh-memory.md) that would cost
over 100 ms, which may be the cause, but that was not shown. A run on a fresh machine did not end within the time that it was given. Nothing was changed, and the benchmark now makes 100 tries.

## HTTP pages and `async for`

Events a second, in default pages that Python parses, on eight quiet cores:

| | 100 bytes | 1,000 bytes |
| --- | --- | --- |
| release 0.1.0 | 68,000 to 77,000 | 32,000 to 33,000 |
| no cut for a page that will not reach it, and JSON without allocations | 94,000 to 99,000 | 32,000 |
| also full deliveries into spare room, and the reader kept between pages | 167,000 to 185,000 | 111,000 to 112,000 |

The first guess, that the cut and the JSON were the cost, was wrong for large events. A page took 35 ms while its host used 8 ms of CPU: it waited for some forty deliveries of 24 KB, each after a preview.
The last two changes were not measured apart. Python's own parsing is now about half of a page's time. Each page still asks the controller which stream has the name.

`async for` made a call and took a turn of the event loop for each event. It now takes buffered events directly for half a millisecond at a time, and reads 1.5 million events of 1,000 bytes a second. An earlier run of the release, on other cores, gave 92,000.

## What comes next

1. Run the search by time on a fresh machine. If it is slow there, keep each extent's latest time in the index's pages, so that a search fetches one block of each segment.
2. Passes of single ranges, so that a hot range does not rewrite cold ones. Keeping small values in memory would also save the second reading.
3. Nothing slows writers that outrun the compactors.
4. Move the reader's handling of bases out of `reader/mod.rs`.
5. Compacted streams in the audit, and a test that a client with the right to write cannot commit to a base.
