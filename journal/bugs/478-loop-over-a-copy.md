# Bug 478: a Python stage that swallows an exception around a loop over `list(batch)` commits past good events

It is open.

## How it showed

A review suspected it, and an independent test reproduced it. Five bad events cost 847 to 1,583 of 4,995 good ones. `sorted(batch)` and a pool's `map` do the same.

## Cause

The package sees the loop that makes the copy, and that loop reaches its end. It cannot see the loop over the copy.

## Why it is not fixed

A stage that skips the rest of its copy by mistake makes just the same calls as one that filters those events out on purpose. Three ways were considered, and none was built:

- Refusing writes after the loop, as Rust does, would refuse `asyncio.gather` over a batch, and every documented use of `list(batch)`.
- An explicit end, such as `with batch:`, helps only if it is compulsory, which breaks the same programs, and only if the `try` is outside it.
- Requiring that each event's fields were looked at would refuse a stage that needs only the last event, and would miss one that sorts by key.

The error for an unfinished loop used to recommend `list(batch)`. It now recommends catching exceptions inside the loop.

## Tests

`test_an_exception_that_is_swallowed_around_a_loop_over_a_copy_skips_nothing` is expected to fail.
