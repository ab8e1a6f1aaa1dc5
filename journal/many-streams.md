# Cost follows the work, and not the inventory

## The problem

With 9,900 streams that shared 2,000 small events a second, hosts used 196 CPU seconds in 100 s, and a neighbour got a third of its rate. A profile showed one cause, and reading showed ten more that grow with the number of streams, objects or readers.

| what went through everything | how often | now |
| --- | --- | --- |
| Choosing the next object, among all streams | for each object | Streams with a backlog stand in ordered sets, and one is looked at again when it changes |
| Planning an object, among all runs. Recording it, among all segments | for each object | Both are found by stream |
| The oldest entry that any stream needs | at every step of the container | An ordered set |
| The collector | every 5 s | Only streams that have changed, but for the rounds that list |
| Listing all objects, because a stream had gone | after each pass of compaction | Only that stream's folder, unless all objects take no more requests |
| The limit on the index | every 5 s | Only when enough extents have been archived to reach it |
| Reports of every segment | twice a second | Those that have changed. All are listed once in as many reports as there are thousands of them |
| The leader's sample, its loads, and its search for passes and autoscaling | every second | Active segments, 2,000 idle ones in rotation, and an index of streams by what they need |
| **A cut of every stream that has a retention,** with a record in two logs | every 5 s | Only of streams that have grown |
| Three timers for each waiting reader and segment | up to twice a second each | One waiter on a connection has two of them for all. The third starts at the first failure |

The first report had named one timer for each reader. There were three.

Every new index is outside the snapshots, and is built when it is first asked. So no format changed, and a successor or a standby that only replays pays nothing.

The collector's change is safe in one direction: a change that it is not told of only leaves garbage until the next routine listing, which still looks at every stream.

Reports could have been exact differences, acknowledged by the leader. That needs a list of what has gone, and one missed change would stay wrong for ever. A full report now and then needs neither.

## A trickle into a large table

A pass that had not been earned by writes came after a second for each MiB in a segment. With 16 segments that is 16 MB/s for ever.

| option | verdict |
| --- | --- |
| Only when half is dirty, as Kafka does | A deleted value would stay in a quiet table for good, and so would a table that small tombstones had emptied |
| Passes of single ranges | Updates to random keys touch every range |
| **32 KB/s for the whole stream, and at least once a day** | Chosen. A table of 500 MB is rewritten every four hours. One under 500 KB still has a pass after 15 s |

The price is that deleted values leave a large table's storage within a day, and no longer within minutes. A failed pass is repeated as soon as before.

## Figures

`make bench-storage`, one run on a quiet 32-core machine with three hosts and the files in memory. The parts ran side by side. A steady writer sends 1,000 events of 1 KB a second throughout, and every other stream has a retention and an object. The changes were not measured apart.

| | one stream | 10,000 streams | 100,000 |
| --- | --- | --- | --- |
| all idle: cores of hosts, and of controllers | 0.26 to 0.28, 0.025 | 0.25, 0.027 | 0.32, 0.054 |
| all idle: the steady writer's longest wait | 22 and 33 ms | 19 ms | 56 ms |
| 1,000 events a second, each to another stream: cores | | 0.37, 0.045, with events for half the time | 0.50, 0.10 |
| the same: longest wait | | 14 ms | 56 ms |
| memory of a host, and of a controller | | 234 and 93 MB | 368 and 494 MB |
| stall at a host's crash | | 46 ms | 181 ms |

Sixty updates in a minute to tables of 48 and 480 MB rewrote nothing. 50 and 500 idle readers of 256 segments took 0.001 and 0.002 cores, and all had an event after 27 and 34 ms.
The figures from before are of other scripts on three cores: 1,037 MB rewritten in 45 s, and 98% of a core for 500 readers.

Two earlier runs on a busy machine took 36 and 48 s to create 100,000 streams. A profile showed the client, which goes through all its open streams for each new one. The run above was of a586a21a with a patch for that, and took 6.4 s. Its rule is now in `client/src/open_streams.rs`. It also left narrow streams out of the sizing of subsets, as c35347ae does in another way.
One of those earlier runs had a wait of 3 s, while a profiler was attached and the load average was near 100. It did not come again, and its cause was not shown.

## What still grows with the streams

- The leader looks at each stream that has a retention every 5 s, 2,000 at a tick. That is most of its idle cost.
- A snapshot, a manifest and a full report each go through all of a container's streams, under its lock. Those are the likely cause of the longer waits.
- A manifest names at most 10,000 streams of a container. With more, other hosts cannot vouch for its objects while it has no owner.
- The listing before a put may still take a fiftieth of the time, and a file store reads its whole folder for any listing.
- Nothing above 100,000 streams has been run, though the limit is 200,000. Nor have backups, `stream list` or the metrics at that size.
- Each stream that is written still makes an object every 10 s. Objects that several streams share would cure that.
- An idle reader still has a subscription, and its memory, for each segment.
