# Shadows are not sealed, so a transaction can gather

**The problem.** The starting design seals a segment's shadows with it. A participant would then be like any writer in a
scale: it would have to learn each shadow's final length, cut its unacknowledged appends apart by key, and hold the
successors back meanwhile, with a commit perhaps waiting.

| option | the client | the store |
| --- | --- | --- |
| Seal shadows with their segment | keeps events apart until acknowledged, and re-routes them | carries what was written before the seal |
| **Shadows of a sealed segment still grow** | an append is opaque bytes at an offset, resent unchanged | also carries what was gathered before the client heard |

With the second, nothing is ever in doubt: a receipt is the sum of what was appended. Order needs only that a participant
never returns to an older epoch, since older segments' shadows are merged first. The price is some more carrying: up to
8 MiB for each participant and stream, plus what it writes while it fetches the new map. That has not been measured.

## How long to gather

Nobody reads a shadow before the commit, so only the flush has a deadline. One transaction wrote 10,000 events of 1 KB a
second to 64 segments for 10 s, on three real hosts. This is the hosts' CPU time for each event, in two runs each, on a
shared machine that was heavily loaded:

| gathered for | run 1 | run 2 | the commit, with its flush |
| --- | --- | --- | --- |
| 2 to 4 ms, much as for a writer | 19.2 µs | 17.7 µs | 40 ms, 16 ms |
| **1 to 2 s, or until 4 MiB are held** | 4.2 µs | 4.2 µs | 43 ms, 21 ms |

Gathering until the flush would save a little more, but every worker of an aligned stage would then send all that it holds
at one instant. So a worker tells its transaction when the tick is, and each wait is at most three quarters of the time
left. The wait is drawn at random for each transaction, so that workers that begin together do not send together.

In the same setting, a worker that copied a backlog of 300 MB with a tick every 300 ms saw its eight ticks at most 7 ms
late, and had each commit answered 31 to 94 ms after its tick. It gets batches of at most 256 KiB, and looks at the clock
between them.
