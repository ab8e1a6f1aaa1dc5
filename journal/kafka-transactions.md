# Kafka's transactions

## The problem

Kafka Streams, Connect and Flink are exact only with Kafka's transactions. Those have three properties that the store's lacked.

- They outlive every process. Flink keeps a producer's id and epoch in a checkpoint, and commits from another machine after a restart. A native receipt dies with its participant.
- Their batches are retried through any broker, and must be stored once and in order.
- In the older protocol, one transaction's requests look just like the next one's.

## One of the store's transactions, or Kafka's markers

| choice | against it |
| --- | --- |
| Store records at once, with markers, as Kafka does | Native readers would meet aborted records, compaction could let one replace a committed one, and a backup could tear a transaction. |
| **Keep them in shadows** | A Produce reply cannot know its offset, and a commit waits for its containers. |

Only the second was built. The offset in a reply is the partition's end when the leader first heard of the transaction, plus the transaction's earlier records there.
That is exact for a sole writer, such as a changelog's. Streams saves it as the point to restore from, where a low one only repeats work.

## Batches: a chain in the shadow

| choice | against it |
| --- | --- |
| The leader keeps each shadow's sequence numbers | A new leader would have to read the shadows back. |
| Drop repeats while counting | Native readers would get them. |
| **The container keeps one number for each partition in a shadow** | The coordinator must know where the sequence numbers begin. |

The number is the count of the transaction's records, and the append is the same compare-and-set as for [other producers](kafka-listener.md).
A partition stays with one segment for the whole transaction, since a sealed segment's shadows still grow. So a scale needs no rule.

The first idea was to let a transaction's first batch have any sequence number. Then a late copy of the last transaction's batch could be stored as the first of this one, and be followed in order by the true one.
Counting what is committed does not help, since the late batch may have been aborted. So closing a shadow returns its counts, and the coordinator carries them on. If they have been swept, it fences the producer.

## Calls between listeners

A leader must ask the coordinator which transaction a batch is for. Kafka's brokers use the clients' protocol for that, but a listener's advertised address need not be reachable from other hosts, and SASL would need a token.
Letting leaders write to the coordinators' log themselves would have broken its single writer. So a listener calls another's host, which passes the bytes on.

## The outcome

The controller forgets an outcome after ten minutes, and a restored cluster has forgotten them all. A transaction therefore writes a row of its own to the coordinators' log, which is there just if it committed.
The first test of that passed without the row: it kept every host down for 25 minutes, but the controller's clock stops while it has no host. A mutant showed it, and the test now keeps one host up without a listener.

The decision is logged before the store is asked. Otherwise a replaced coordinator could commit without a partition that its successor had added.

## Streams' state

Streams restores to the changelog's end, and only then reads its input's offsets. Kafka's end includes open transactions. Ours cannot, so a commit in between loses state without any error.

| choice | against it |
| --- | --- |
| Make ListOffsets wait for open transactions | Streams' assignor asks for every changelog's end on the thread that has a transaction open, with the same request as a restore. It would wait for itself. |
| Count open records into the end | An abort must then be filled with a gap, and a second writer spoils the count. |
| Wait for a lost member's transaction | The whole group waits for its timeout, and a punctuation's transaction has no offsets to be found by. |
| Fence a lost member's producer | A consumer that was dropped for being slow aborts and goes on in Kafka. Here it would get a fatal error. |
| **Doom it** | A program that closes its consumer before it commits is refused. |

At first an assignment also waited for every remaining member's transaction that had sent offsets. franz-go's `TestTxnEtl` then hung until a timeout in two runs of seven ([bug 2041](bugs/2041-rebalance-waits-for-its-own-member.md)). Now it waits only if the partition moves.

A doomed transaction still takes batches, and can be aborted as usual. It is one write to the log, and waits for no container.

The plan also had every end offset come from a new cut, so that it would wait for decided merges. That is not needed: a commit to an open stream is answered only once it is merged, and topics are now open from their creation.

With the cure removed, `a_lost_members_commit_cannot_come_between_its_successors_restore_and_its_first_input` restores a state of 1 and reads an input offset of 2.
A thread that punctuates before it has ever sent offsets has no tie to its member. Its id is worked out from the process id in its subscription, which is the only place where the listener knows of Streams.

## Late requests in the older protocol

A delayed EndTxn can end the next transaction in Kafka (KAFKA-17754). A client repeats a request only on a new connection, so the coordinator closes any that is older than the transaction's.
A new coordinator does not know that age, and closes any connection that is older than its tenure. The cost is one reconnection.
TxnOffsetCommit at first had only the first half of that rule, and OffsetCommit had neither, which [let a thawed host move offsets back](bugs/2080-late-commit-after-a-thaw.md).

## What was checked

- The simulated storm passed 52 seeds of 52. Its three workers keep state as Streams does, stall past their sessions, abort, and send late EndTxns, while the topic and the coordinators' log are scaled and nodes are struck.
- Seven rules were switched off in turn. Five scenarios failed as they should, one only by a counter, and one passed. Those two were made stricter, and were not run again without their rules.
- Kafka's copier, a copier on confluent-kafka, Streams' smoke test and Flink's sink were exact through faults, in one run each. Streams' frozen instance was fenced when it woke.
- The id that is worked out for a thread of Streams matched the one that Streams 4.2 registered. No other version was tried.
- A commit's latency has not been measured. By count, a transaction takes about ten log writes in turn, and three more with offsets.
- The copiers and Flink were run before the fixes of bugs 2041, 2042 and 2080, and before their tests also scaled the input. Streams and franz-go's `TestTxnEtl`, which passed 11 runs of 11, were run after the fix of 2041, and before that of 2080.
- [The listener's speed](kafka-speed.md) was measured later.
