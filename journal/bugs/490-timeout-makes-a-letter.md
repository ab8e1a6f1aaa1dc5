# Bug 490: in Python, an outage's timeout made a dead letter

## How it showed

An independent test of workers suspected it, from the code. A block that waited for the store with a `timeout` made a letter of a good event.

## Cause

The built-in `TimeoutError` was not among the client's errors.

## Fix

The client raises a subclass, `WaitTimeoutError`, which makes no letter. The program's own timeouts, as from `asyncio.wait_for`, still do, since an event can be to blame for those.

## Tests

`test_a_wait_for_the_store_that_times_out_makes_no_dead_letter`.

## Cost

None.
