# The unruly applications

Directed tests find only the misuses that someone has thought of. So an application in each language misuses the client at random, and must still book each transfer whole and once.

A payer commits each transfer's two legs to two sources. A join and a sink start in the midst of that: with no start, or at the head, the tail, a cut or a time inside a transfer.
The join keeps counts, sets timers and has dead letters. The sink rolls back, loses its database and tries the wrong number of slots. Any call may be dropped at any await or before the first, and errors are swallowed.

| test | cluster | overlaps | signals |
| --- | --- | --- | --- |
| `client/tests/edges/unruly` | simulated | tasks | cancel every call, or pause the process |
| `cli/tests/unruly.rs`, with the same programs | real | threads | are real, and cancel every call |
| `python/tests/test_unruly.py` | real | tasks and threads, with asyncio and without | are real, and raise an exception |

`SEEDS` and `FIRST_SEED` give more runs of the first and the last.

| code | Rust, simulated | Python |
| --- | --- | --- |
| release 0.2.0 | All three tests fail at their first run. Legs are lost, or the sink has them twice | All five starts fail, in the same ways. From a time, the first transfer lacks its debit |
| today's | 600 fresh runs passed: 40 seeds of each start in each test | 120 fresh runs passed: 24 seeds of each start |

So they have found no new bug.
