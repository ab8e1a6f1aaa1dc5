# Bug 478: a Python stage that swallowed an exception around a loop over `list(batch)` committed past good events

## How it showed

A review suspected it, and an independent test reproduced it. Five bad events cost 847 to 1,583 of 4,995 good ones. `sorted(batch)` and a pool's `map` did the same.

## Cause

The package saw only the loop that made the copy, and that loop reaches its end. A stage that skips the rest of its copy by mistake makes the same calls as one that filters those events out.

## Fix

A stage [writes only until its loop over the batch ends, or says when each batch is finished](../only-the-programs-calls.md). All the careless forms that write are stopped at their first write,
by `test_output_after_the_loop_over_a_batch_stops_the_stage_at_once`. The rest of this file is about the first fix, which that has replaced.

## The first fix

The exception is the only difference, so the package now watches for that. From when a call or a comprehension has gone through the batch until the next batch, a trace function records the thread's exceptions and the lines after them. Any other thread is traced once it looks at one of the batch's events.
The batch is unfinished if an exception has ended a `for` loop over its events, in any function. So it is if one has ended a loop that uses the batch, in the function that made the copy or in a caller.
[Bug 1130](1130-tracer-stops-sound-stages.md) narrowed this to exceptions that leave events unvisited.

| rejected | why |
| --- | --- |
| Refusing writes after the loop, as Rust does | It refuses `asyncio.gather`, and every documented use of `list(batch)` |
| A compulsory end, such as `with batch:` | It breaks the same programs, and helps only if the `try` is outside it |
| Requiring that every event is looked at equally often | Scoring a whole copy, and then writing only some events, looks just like a sort and a failed loop |
| Batches of one event for a stage that copies them | It would cover every form, but a stage that scores a batch at once would make 500 times the calls |

## Tests

`python/tests/test_copies.py` has thirteen forms that must be stopped, and seventeen that must not. It was run on each Python from 3.10 to 3.15, whose bytecode differs. `make test` uses only one, so run it on each new release of Python.

## Cost

Python code runs more slowly while it is traced. A stage that parses JSON and writes in a loop over `list(batch)` took 13.4 to 15.4 µs of CPU an event, against 10.5 to 12.6 without the trace.
With a loop over the batch itself there was no clear difference. That is three runs of each, in a debug build on a busy machine.

A stage that tries a whole copy first, and after an exception goes through it event by event, is refused too, as it is for the batch itself.

## What it left

Nothing is seen under a debugger or another trace function, or in a `while` loop. Nor is an exception that skips a loop before it begins.
`test_an_exception_that_skips_events_in_any_other_way_stops_the_stage` was expected to fail for nine forms. [Bug 1707](1707-earlier-tasks-hide-an-ended-loop.md) was a tenth.
