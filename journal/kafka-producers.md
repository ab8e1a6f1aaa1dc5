# Remembering and forgetting idempotent producers

## The problem

Independent tests found [a retry stored twice](bugs/2625-forgotten-producers-retry.md), [a producer that stopped for good](bugs/2626-producer-stops-after-retention.md), and [a repeat in one topic after an expiry in another](bugs/2627-expiry-doubles-a-record-elsewhere.md).
A partition forgot producers too readily, and then told them `UNKNOWN_PRODUCER_ID`. Some clients stop at that. The others begin a new epoch in all their partitions, and send under it what is stored already. None of the losing designs below was built.

## A producer that the partition does not know

| choice | against it |
| --- | --- |
| Take any sequence number, as Kafka does | A new producer's batch 1 can reach a new leader while batch 0 waits at the old one. Batch 0 is then out of order, or is called a duplicate and lost. |
| Take any only where a producer can have been forgotten | That is every topic with a retention, so the same race stays in most topics. A topic that has been made again would still refuse. |
| Put the time of issue in the producer's id | An id needs all its 63 bits to be unique, and running producers have random ones. |
| **Turn the batch away once, and take it when it comes again as the earliest** | One more retry, about 100 ms, for each forgotten producer and partition. |

It rests on what idempotence already asks of a client: after an error it sends its batches again in order, from the oldest without an answer.
A client that did otherwise would still lose nothing in silence. The batch that resumes a producer is stored with a header, so no listener takes the numbers before it for stored.

## Who is forgotten

Each partition had an even share of the memory, about 310 producers on a host with 1,000 partitions, though the others were empty. Now they draw on one pool, and the table in `producer_pool.rs` says who goes.

Ages were the difficulty. A new leader counts old batches now, so it cannot tell who may retry, and records' times are their producers' own. Those producers are a class of their own: they stay while there is room, and keep no new producer waiting.
Ages come from the monotonic clock. The limit of seven days needs both clocks, so a clock that jumps forgets no one who can retry.

A short retention or DeleteRecords can take a batch while its producer may still send it again. Retention reads those batches anyway, so it saves their producers with the partition's checkpoints before it moves the head.
Holding the head back would have been simpler, but frees no room for ten minutes. The save is given up after ten seconds, since the logs may be full.

## Whose id it is

Every reader sees a producer's id. [A writer could use up another's sequence numbers](bugs/2628-anothers-producer-id.md).
Refusing an id that was issued to another client needs a record of each id, or bits of it. Instead a secure listener stores a hash of the client and the id with the batch, and knows the producer by that. It costs 19 bytes and one SHA-256 for each batch.
