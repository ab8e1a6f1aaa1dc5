# Only the program's own calls count

## The problem

The clients guessed at three things, and each guess had been patched two or three times:

| the guess | how it was made | what still went wrong |
| --- | --- | --- |
| Whether a Python stage had finished a copy of its batch | A trace function, and the loops' bytecode | Commits past unhandled events ([478](bugs/478-loop-over-a-copy.md), [1707](bugs/1707-earlier-tasks-hide-an-ended-loop.md)), sound stages stopped, and small calls at 11 to 14 times their CPU ([1130](bugs/1130-tracer-stops-sound-stages.md)) |
| Whether a program knew that a transaction's write had failed | Which task was told, and two private fields of asyncio's tasks | A debit committed without its credit ([1361](bugs/1361-failure-lies-in-a-task.md)) |
| Whether an event was to blame for its block's error | A record of each task's and each client's recent failures, a threshold of 20 ms, and a search of the error's text | Letters of good events, and none for bad ones ([1122](bugs/1122-outage-makes-letters-by-other-ways.md), [1360](bugs/1360-neighbours-refusal-stops-letters.md)) |

Bugs 1130 and 1360 each show two programs that make the same calls and need opposite answers. So no further patch could have ended them.

## The rules

1. **A batch takes no output once it looks done.** It looks done when a loop over it ends, or with `explicit_finish` when the stage says so. Rust had this rule already.
2. **A write that fails or is cancelled dooms its transaction,** as it already doomed a batch. It counts from the call, and until it succeeds, so no way of failing needs to be noticed.
3. **Only the stage's own word makes a dead letter.** That is `Verdict::Reject` in Rust. In Python it is an exception that `on` names, and that has no error of the store among its causes.

Each breaks some programs. A careless stage fails at its first write, so it cannot seem to work. A Rust block that gives no verdict does not compile, and a Python block without `on` raises `TypeError` before it runs.
The deleted code is in release 0.3.0: `_copies.py`, `exception_log.rs`, `_write_failures.py`, `write_outcomes.rs` and `trouble.rs`.

## Options

| option | verdict |
| --- | --- |
| Allow a write inside any loop over the batch | This was the prototype. It loses a whole batch if an exception is swallowed between two loops, as in `scores = model(list(batch))` and then `for event, score in zip(batch, scores)`. That program works until then, so nothing warns of it. |
| Refuse a write before the first loop too | The prototype did. It is needless, since a batch without a loop is unfinished anyway. |
| Check the rule in Python | The prototype did. A task could write between that check and the worker's next step, so the native half does it, with the other checks of whom a call belongs to. |
| Let `finish` make good a loop that stopped short | The prototype did. Rust does not, and 0.3.0 refused such a batch, so nothing is gained. |
| Accept `finish` without `explicit_finish` | A stage that forgot the option would think that it was protected. It is refused. |
| Require `finish` of every stage | It would cover outside effects too, but break every program. |
| Count a loop only if it has looked at an event | It would stop a stage that has only outside effects on a copy. But it stops `seen += list(batch)` too, and misses `sorted(batch, key=...)`. It is one more guess. |
| Own the loop, and call the stage back for each event | Kafka Streams does. It would break every program. |
| Let a program skip a refused write if it catches the error | That is the guess of bug 1361. Kafka also refuses a commit after a send has failed. |
| Keep `on=Exception` | An outage of anything that the block calls, or a mistake in it, would send every event to the letters. |
| Match only the exception itself | A `TaskGroup` could then make no letter, unless `ExceptionGroup` were named, which is as wide as `Exception`. A group matches if all its members do. |
| Drop the case of the program's own timeout | `on=OSError` matches `TimeoutError`, so an outage would make letters. A cancellation that ends one of the client's calls now has that as its cause, so the one search of causes finds it. [Bug 1800](bugs/1800-own-timeout-makes-a-letter.md) has the timeouts that cancel nothing. |

A worker, and the Python binding, write through `Transaction::append`, which dooms nothing. Each may drop a write and make it again on its program's behalf, and each keeps its own count.

## What the rules miss

- A stage that went through a copy, wrote seldom or never, and swallowed an exception around that loop, skipped events. [Reading a copy now stops it](bugs/1801-copy-that-is-seldom-written-from.md).
- A task that outlives its batch is refused when it writes, which ends the stage. The batch may have been committed by then.
- A block that discards the store's error, and then rejects its event, gets a letter. The letter keeps the event.
- A sink needs no rule. Its program stores the positions itself, in the transaction that applies the events.

## Numbers

| `test_unruly.py`, six at once | runs | runs that lost events |
| --- | --- | --- |
| With the tracer, on two cores | 120 | 7 |
| With the prototype, on two cores | 600 | 0 |
| With these rules, at low priority on four cores of a crowded machine | 300 | 0 |

All the examples in 0.3.0's documents, and `fraud.py`, run unchanged. Thirteen of the eighteen sound forms that tested the tracer need the option and the call.
