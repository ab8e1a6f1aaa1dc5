# Bug 1801: a stage that works on a copy, and writes seldom, commits past unhandled events

## How it showed

A stage sorts its batch, and writes an alert for each large payment, with `suppress(ValueError)` around that loop. Given the payments `1`, `ten` and `99000`, it commits past all three, and writes no alert.
Release 0.3.0 stopped this stage, and also those that have only outside effects and use `list`, `sorted`, `tee`, `groupby`, `product` or chunks.

## Cause

[A batch is done once a loop over it has ended](../only-the-programs-calls.md#what-the-rules-miss), and `sorted` is such a loop. Only a later write shows that the work was still to come, and the exception skips that write.

## Fix

Outside a loop over the batch, a stage may read an event or a timer only if it holds no other of that batch. Otherwise the batch is unfinished, and the stage is stopped when it goes on.
The read itself succeeds, so there is no error to swallow, and a program that leaves its stage by `break` can still look at what it has.
Python's reference counts say what the program holds. A reference that it has forgotten, as in a stored traceback, can stop a sound stage, but cannot let a careless one through.

| option | verdict |
| --- | --- |
| Require `finish` of every stage | It breaks every program. |
| Allow no read after the loop | It breaks `if event.key == b"end"` after a plain loop. |
| Allow only the loop's last event | `reversed(list(batch))` then skips a whole batch whose last event is bad. |
| Count what is held when the loop ends | It breaks `list(batch)[-1].data`, which 0.3.0's own tests use. The count is taken again at the read. |
| Require that every event is read after the loop | The key of `sorted` reads them all before the work begins. |

The tests are in `test_copies.py`.

## What is left

No store can see a program that copies the *data* out in its loop and then swallows its own error, or one whose work on a copy fails before it has read an event. [Both are not promised](../../docs/reference/promises.md#not-promised).
