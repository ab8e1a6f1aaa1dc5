# Bug 1130: the fix of bug 478 stops and slows sound stages

An independent test of that fix found it, on real processes. It is open.

## How it showed

Four stages that work on 0.2.0 raise `UnfinishedBatchError`, such as one that checks its batch in a loop before it handles it. After a plain `for event in batch`, small calls take 11 to 14 times the CPU. The tracer can also replace an exception from `eval` with its own.

Five forms of `for` loop still lose events: by index in another function, over `pool.map` there, with the variable rebound, collecting before writing, and `async for`.

## Cause

[The fix](478-loop-over-a-copy.md) traces exceptions, and guesses from bytecode which loop was over the batch. It stays for now, since the silent loss that it prevents is worse.

## Test

`test_a_check_that_stops_at_a_bad_event_may_be_followed_by_a_whole_loop` is expected to fail.
