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
would be under 2 MB or late, so slow long-term storage never delays a commit. A flush that comes early sends one append again to each container,
which ends the wait for all the others.

## What it gave

| short pipeline | before | after |
| --- | --- | --- |
| bytes written to logs, for each byte of terminal events | 12.8 | 4.4 (4.0 in the whole workload; 3.2 are the terminals' own) |
| a host's peak memory, MB | 557 | 392 |

**The wrong guess was that the log servers' CPU would fall with their bytes.** It hardly moved at first: 13.7 s, then 12.7 and 11.8, on a busy machine.
Most of their cost was for each sync and not for each byte. That showed what to do [next](gather-time.md), and the room on the disk is what
lets that longer beat keep to the limit of 20 ms.

It does nothing for transactions that are short, or spread so thinly that a call is under 64 KB. Keeping such a call waiting costs more in heartbeats than
the log does. Fenwick's 3,000 workers on 80 hosts are of that kind.

An independent review found that a held append kept its connection's whole read buffer alive ([bugs](bugs.md)), so it is now copied.
