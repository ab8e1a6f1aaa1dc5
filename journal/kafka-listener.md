# Serving Kafka's clients

## The problem

A payments team that tried the store could connect nothing that it owned. Java, Go and Node had only HTTP. Kafka's protocol gives them those languages, and later Streams, Connect and Flink.
But Kafka's clients need three things that the store lacked: a fixed number of partitions, a dense offset for each record, and sequence numbers that are checked for each producer and partition. All must hold while segments split and merge.

This entry covers the first of four stages: topics, idempotent produce, fetch, offsets by time and retention. Groups and SASL, transactions, and compaction with restores come next.

## Where the work is done

| choice | against it |
| --- | --- |
| Counts of records in containers | They would have to cross shadows, pulls, seals, bases and backups, and most past bugs lay where features meet. |
| Offsets made from positions | They are not dense, and Kafka's clients take their lag and their ends from differences. |
| **A listener that is a client, and counts what is stored** | Each byte is read back once, and a new leader must count from a checkpoint. |

An earlier throwaway listener had shown that counting delays the median reply by at most 0.3 ms, and that the beat holds one partition to 9 MB/s, since a producer has only five batches in flight.
The plan that came from it had three additions to the core for this stage. Each was changed on the way, and none of the losing designs was built.

## Partitions: no placed keys

The plan was that a key which starts with eight reserved bytes gives its own hash. That puts a branch in every hash, and changes the hash of any stored key that happens to start so. Avoiding that needs a flag on the event or on the stream, and then a hash no longer follows from a key.

But all the batches of a partition can share one key, and only that key needs a chosen hash. So it is searched for: partition `p` has the first four-byte key whose hash begins with `p`'s twelve bits in reverse. The table for all 4,096 takes about 36,000 hashes, once.
Hashing did not change at all. The cost is that a record's own key is inside its batch:

- Compaction must take a topic's keys from the records. One-record batches, which native writers already store, suit that.
- A stage's keyed state goes by the hash of a key, so a stage cannot read a topic yet. Its changelog would have to be a topic with the same partitions.

## Producers: one chain for each partition

The plan gave each producer a chain in the container, with marks that last seven days. Marks stay behind in a scale, so each producer's first append to a segment would have had to ask the partition's earlier containers. The containers would also have needed expiry, quotas and backups for those marks.

The leader reads every batch anyway, and a batch names its producer and its sequence numbers. So the leader knows the producers, as a Kafka broker does, and the container only has to make sure that the leader's view is current. That is a compare-and-set on one number for each partition in each segment.

- A scale needs no rule. The leader writes only to the segment that it is reading, so it has read all the earlier ones to their ends.
- A repeat gets its true offset from any leader.
- The container's part is about forty lines, and has nothing to expire.

Links are random and not counted. With counted ones, a deposed leader's second pipelined batch would follow the new leader's first. An unconditional fence was rejected too: a late copy of it would bring an old link back, and late appends could then be stored again.

The existing marks can act as such a compare-and-set, with `first = previous + 1`. But they must rise, which leaves few bits to tell leaders apart, and they expire.
Dropping repeats while counting would need no change to the core, but native readers would then get them.

Two leaders do no harm, but each makes the other start again. So a listener takes Produce only for partitions that it leads by its own view.

An unknown producer that does not start at 0 gets `UNKNOWN_PRODUCER_ID`, and clients then begin a new epoch. That is wrong for the batches behind a first one that has failed and may yet be stored, so on that connection they get `OUT_OF_ORDER_SEQUENCE_NUMBER`.

## Retention: the offsets go with the head

The plan had topics refuse the store's retention, and listeners truncate behind their checkpoints. The checkpoints would then have been the only record of a partition's first offset, in another stream, which a backup measures at another moment.

Instead a topic keeps the usual retention, with its settings and its guards, and only the last step differs. The controller offers the expired cut, a listener counts up to it, and one record moves the head and stores each partition's offset there.
So checkpoints are only a cache, and whatever is wrong with one is answered by counting from the head. The expired events are read once more, from long-term storage. Starting from checkpoints would spare most of that.

An accepted loss would shift every later count. So a leader writes the offset that it expects into each batch, and a batch never begins below that. The same rule, with `Batch::gap`, is meant for skipping offsets after a restore.

## Native readers

The plan gave native readers whole batches, with a method to unpack them. Every program, the command, HTTP and Python would then have shown binary data unless it knew better. The obstacle to unpacking inside the reader is a position within a batch, since hosts read only from the start of an event.
A new field in positions would have changed tokens, groups and backups. Instead the hash beside the partition's, which never has events, is given a place that is further on by the number of records taken. Dividing and joining positions needed no change.

Older clients must not misread a topic, so `OpenStream` refuses one, and a client that knows of topics then asks `OpenTopic`. The native path pays one test of an option for each write and each read.

## Hostile bytes

The protocol's library allocates for any list that claims no more elements than there are bytes left. An element takes up to a hundred times its bytes, so a request of 16 MiB could take over a gigabyte. Requests are therefore decoded from a buffer that never admits to more bytes than it has fields left.
The first version had one pool of memory for all decoded requests. Floods of requests that each named 30,000 to 60,000 partitions or topics raised a 400 MB host's peak from 47 to only 85 MB, but they kept that pool for over a minute after their clients had gone, and kcat got no metadata.
Wide requests now have a pool of their own, a small one needs none, and a request ends with its connection. A few clients that stall can still keep large requests and replies waiting, for 30 s at a time.

The library's decompression has no limit, and its records drop a repeated header, so batches are checked by `crates/records`. The simulator's client does use the library's records, which makes the two check each other.

## What was checked

- 88 seeds of the simulated storm kept every offset. Kafka's verifiable producer and confluent-kafka each sent 60,000 records while hosts were killed and frozen, and every record was found at its acknowledged offset.
- In the simulator, with a beat of 100 ms, 500 batches of one producer took 9.95 s without the flag that ends the wait, and under 2 s with it.
- Two of the first twelve mutants survived. The storm never made a chain's first append meet a seal. And a recreated topic rejects its old checkpoints merely because they lie before its head, so the check of their position went untested. Each now has a test of its own.
- Speed has not been measured, neither beside Kafka nor for the native path.

[Groups, security and compaction](kafka-groups.md) and [transactions](kafka-transactions.md) have entries of their own.
