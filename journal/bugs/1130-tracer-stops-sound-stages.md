# Bug 1130: the fix of bug 478 stops and slows sound stages

An independent test of that fix found it, on real processes. The tracer [has since been deleted](../only-the-programs-calls.md), at the price of a change to some programs.

## How it showed

Four stages that work on 0.2.0 raise `UnfinishedBatchError`, such as one that checks its batch in a loop before it handles it. After a plain `for event in batch`, small calls take 11 to 14 times the CPU. The tracer can also replace an exception from `eval` with its own.

Five forms of `for` loop still lose events: by index in another function, over `pool.map` there, with the variable rebound, collecting before writing, and `async for`.

## Cause

[The fix](478-loop-over-a-copy.md) traces exceptions, and guesses from bytecode which loop was over the batch. It traced after every loop, and blamed an exception whenever the loop's head was not reached again.

## Fix

Tracing starts only once a call or a comprehension has gone through the batch. An exception counts only if it reached a handler around the loop or left the frame, some event had had fewer visits than the one in hand, and the stage did not go on to other events. The tracer does not read a program's own mapping of variables.

## Why the tracer stays

A library should neither trace its caller nor read bytecode, so a rule that goes only by the program's calls was looked for. There is none. The first of these stages follows 0.2.0's manual, and rightly skips small payments. The second loses events.

```python
for event in sorted(batch, key=lambda it: it.data, reverse=True):
    if (data := event.data) < b"5":
        break
    batch.write("large", "key", str(int(data)))

with suppress(ValueError):
    for event in sorted(batch, key=lambda it: it.data, reverse=True):
        batch.write("large", "key", str(int(event.data)))
```

Given `9`, `8`, `0x` and `0`, a stand-in for the batch recorded the same loops, looks at events and writes for both, in the same order. So a rule that stops the second, such as that a copy's events must all be looked at equally often, stops the first too.
Doing such a batch again, one event at a time, would refuse neither. But the first stage would then abort a transaction for nearly every batch.

Without the tracer, the plainest form of bug 478 would lose events again: a `try` around `for event in list(batch)`, which is the copy that the manual recommends.

## Tests

`python/tests/test_copies.py` has eight more sound forms, and `test_a_stage_that_makes_no_copy_is_not_traced`. `test_a_check_that_stops_at_a_bad_event_may_be_followed_by_a_whole_loop` now passes. They pass on each Python from 3.10 to 3.15. On 3.12 this fix at first took a hot `for` statement for a copy.

The expected failure for `while` became one case of a parametrised test, with the same body and assertion. The five forms above are cases too.

## Cost

Some careless stages are no longer stopped: one that builds its copy in a `for` statement, leaves its loop from a handler, looks through the events again afterwards, or loops over copied timers in a helper or without using the batch.
Code after `list(batch)` is still traced, as it is after a call that keeps no copy, such as `max(batch, key=...)`. Each look at an event is then recorded too, which has not been timed.
