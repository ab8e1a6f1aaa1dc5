# Transactions' events need not pass through the log

## The problem

Three quarters of the pipeline's bytes are written inside transactions. Each went to three log servers, and about a second later into an
object. The log was truncated soon after, usually several seconds before the commit was even asked for. So those three copies were gone
before anything had been promised about them. A profile of the short pipeline, as shares of one core, out of 198:

| | share | of which for transactions' bytes, by estimate |
| --- | --- | --- |
| hosts' large sends | 33 | 14 |
| log servers | 51 | 19 |
| hosts' copy into the entry, and its checksum | 6 | 4 |

The stages' bursts also stood in the log ahead of the terminals, and were most of the slow acknowledgements.

## The options

| option | why not |
| --- | --- |
| Write two copies, and the third only when one of those is slow | A third off the log's cost, for all bytes. But every event would live one failure closer to loss. Not built |
| Log the record at once, keep its bytes in memory, and answer when they are tiered | A takeover would have to cut runs back to what is durable, and verifying would have to know the difference. Not built |
| **Hold the append before it is applied. Put it in the next object, then apply and answer it** | kept |

What is held is neither applied nor answered, so no rule of the state machine changed. A crash loses only what the client will send again.
One new record says that a stretch of a shadow lies in an object, and is judged like any append, at the moment when the object is recorded.
Anything that is wrong by then, be it a repeat, an ended transaction or a throttled log, takes the old way and gets the old answer.

The client says how long an append may wait: until 100 ms before its expected flush, and 2 s at most. The host falls back on the log if an object
would be under 1 MB or late, so slow long-term storage never delays a commit. A flush that comes early sends one append again to each container,
which ends the wait for all the others.

## What it gave

| short pipeline | before | after |
| --- | --- | --- |
| bytes written to logs, for each byte of terminal events | 12.8 | 4.4 (4.0 in the whole workload; 3.2 are the terminals' own) |
| a host's peak memory, MB | 557 | 392 |

**The wrong guess was that the log servers' CPU would fall with their bytes.** It hardly moved at first: 13.7 s, then 12.7 and 11.8, on a busy machine.
Most of their cost was for each sync and not for each byte. That showed what to do [next](gather-time.md), and the room on the disk is what
lets that longer beat keep to the limit of 20 ms.

An independent review found that a held append kept its connection's whole read buffer alive ([bugs](bugs.md)), so it is now copied.

## Thin transactions

At first it did nothing for a transaction that is spread over so many segments that it waits in the client until the flush. Fenwick's 3,000 workers are of that kind, and
`commit-crash-scale` logged 13.4 bytes for each.

| option | |
| --- | --- |
| send every two seconds, as heavy workers do | five times the appends and calls, which are what such a transaction costs. Not built |
| stop reading a second before the tick, so that the flush has nothing left | adds to the time from end to end, and a worker is to read as fast as it can. Not built |
| **send once, a second before the flush, and the last tenth with it** | one more call to each host. Kept |

That took it to 7.4, of which 3.2 are the terminals' own. **It saved no CPU on one machine** (7,662 against 7,547 and 7,878): the second set of appends costs
what the bytes did. It is kept for [the disk](shared-disk.md), and for the network. Objects then hold one second of a stream, which is 3 to 5 MB there, and not 16.

A held call used to cost a heartbeat every 250 ms, which is why calls under 64 KB were never held. Such a call now says that it expects to wait, and a connection that has only those
gets one every 2 s. A frozen host is still noticed a second after the flush. So calls of 16 KB are worth holding.

It still does nothing for transactions of about a second or less.
