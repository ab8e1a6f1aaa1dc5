# Kafka's groups, security and compacted topics

## The problem

The [first listener](kafka-listener.md) served producers, and consumers that were assigned their partitions. Nearly every Kafka application reads in a group, Connect and Streams keep their state in compacted topics, and a payments cluster is secure.
None of the losing designs below was built, and no speed was measured.

## The coordinators' log

Groups and transactional ids need rows that outlast a listener, that several can be changed together, and that a replaced coordinator cannot change.

| choice | against it |
| --- | --- |
| In the controller | Every consumer's commit would be a record in the one log that decides all transactions. |
| A compacted stream with a key for each group | A commit for one partition rewrites all of its group's offsets. |
| A key for each row, salted so that it hashes into its shard's range | A scale can split the range, and one chain then no longer orders the shard. |
| One key for each shard, with snapshots and truncation | A head moves for the whole stream, so idle shards must write snapshots again for the busy ones' sake. It is a second compactor. |
| **One key for each shard, compacted by a header** | The compactor must know that one stream by name. |

So a shard is what a partition is: one routing key and one chain, which no scale can divide. A write is one append of several events, which is atomic.

A new coordinator does not ask where the log ends. It appends a claim, and has read everything once it reads that claim back. Any failed append ends the tenure, and the next one replays. That spares the rules by which a partition's follower goes on after a scale or a lost reply, and costs a client one retry.
Only one append of a shard is under way at a time, with all that has been queued meanwhile. So a link needs no counter.

A fetch of offsets first asks the container for the chain's link. A stale "no committed offset" would send a consumer to the start or the end of its topic.

Listeners take up their shards unasked, or no session would end after a failover. But one that has been replaced waits for a client's request, since two that disagreed would otherwise replace each other for ever.

## Groups

Kafka stores a group once its leader has assigned the partitions. A coordinator that fails earlier can give the same generation again, and can fence a static member whose new id was never stored.
A tenure here ends more often than a Kafka broker fails, so there is one rule: no reply tells a generation, an id or an assignment until the group is stored as it then was. It costs one more append for each rebalance.

A member's session is suspended only while a request of its own waits on an open connection. A JoinGroup can wait for minutes, so its bytes are copied, and its room among the requests is given back first.

An offset records its topic's id. Deleting a topic then needs no message to 32 coordinators, and a later topic of the same name starts afresh. [A later entry](kafka-offsets.md) closed the window that this left.

Offsets are kept for 30 days and not Kafka's seven, since topics here keep everything by default.

## Security

The listener has a node's rights, so it must check every request itself. It shares its host's table of tokens, and so hears of a revocation when the host does.
Calls that change a topic are made with the client's own token, on a connection of their own. The controller's quotas and the access log then apply with no second copy of their rules.

A quota on groups cannot be counted across 32 coordinators without a call to each, so each shard counts for itself. What protects others is the shard's memory, of which a client gets three quarters of what the others leave.

A token with `write` to `*` could have forged any group's offsets by writing to the log. So `kafka-listeners.` is now a reserved prefix.

## Names

A client of 0.3.0 refuses a whole list if one name in it starts with `_`. The protocol's translator now gives it a stand-in for such a name. Only topics can have them, and that client cannot open a topic anyway.

## Settings and deleted records

Connect refuses to start unless its topics say `cleanup.policy=compact`, and MirrorMaker copies every setting. So the controller keeps a topic's settings as text. Retention and compaction are shown from the stream's real settings, which native clients can change too.

Streams gives its repartition topics no retention and deletes what it has read. DeleteRecords raises first offsets in the controller, which then takes cuts as for retention. It offers the 1st, 2nd, 4th and so on, so one reading finds how far the head can go.

Adding partitions is refused. Native writers work out a key's partition, and an open stream would go on with the old number.

## Compacted topics

| choice | against it |
| --- | --- |
| One uncompressed event for each record, as first planned | A batch would no longer be one append with one link, and a topic could not start compacting once it had batches. |
| Keep a batch whole while any record in it is the latest | One cold key keeps a thousand old records. And an old value would come back once its tombstone had gone. |
| **Write each batch again with its survivors** | A pass decompresses each batch twice, and compresses those that change. |

A pass counts as a listener does, and writes each batch's first offset into it. A batch never begins below its stored offset, so the listener's counting needed no change. A partition's last batch stays even when empty, to mark the end.

Each producer's last batch stays too, or a new leader would store a retry again. That was not enough: a retry of one of the four batches before it was called out of order, on which clients begin a new epoch and send it again. A producer starts at 0, so whatever lies behind its last batch is stored.

A native reader's position inside a batch used to count the records to pass over in the partition's next batch. After a pass that can be another batch, so it is now the id of the next record.

## What was checked

- Two of Kafka's verifiable consumers, one of them static, got 30,000 records once each with no rebalance, while hosts and controllers were killed and frozen and both the topic and the coordinators' log were scaled.
- Debezium and MirrorMaker 2 at first showed a few repeats under those faults. Connect turns its producers' idempotence off, and with it on there were none.
- One of franz-go's tests failed on `max.message.bytes=10485760`, as MirrorMaker would have on many clusters' topics. A higher limit than the store's is now taken and ignored.
- 48 seeds each of the storms for groups and for compacted topics passed, as did 700 of the fuzzer for groups and SASL.
- 17 of the 22 mutants were planted together in one build. 15 failed their own tests at the expected check. `thinned-batch-loses-its-offset` failed the test that it now names, and so hid `compacted-retry-refused`. It made its first test spin, since `consume` there has no bound. The other five have not been run.
- The command of release 0.3.0 listed a cluster that had a topic `_hidden`.
