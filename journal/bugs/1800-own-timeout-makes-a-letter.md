# Bug 1800: a block's own timeout made a dead letter in an outage

## How it showed

With all hosts paused, a block with `on=(ValueError, OSError)` looked up a key under a timeout of its own. Nine of thirteen forms made a letter of the good event.
They were a timeout around a `TaskGroup`, a `shield`, `as_completed` or a thread, and an exception from a handler of `SIGALRM`.

## Cause

[The rule](../only-the-programs-calls.md) looks for the store among an exception's causes. Such a timeout has none: it cancels the parent of the task that waits, or cancels nothing.

## Fix

A block knows which of its asyncio calls wait for the cluster, or were cancelled while they did. While there is one, a `TimeoutError` makes no letter.
Other exceptions still do, since a bad event's error cancels the calls beside it. Refusing every timeout would be simpler, but a stage could then not set aside an event that always takes too long.

## Test

`test_a_timeout_that_has_no_cause_makes_no_dead_letter_while_a_call_of_its_block_is_unanswered`

## What is left

A blocking call waits in the native half, in `Call::block`. An exception from a signal's handler should get its cause there. A timeout around a thread that waits in such a call is not seen either.
