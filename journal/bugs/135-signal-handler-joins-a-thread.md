# Bug 135: a Python signal handler hung if it waited for a thread that shared the interrupted writer

## How it showed

An independent review attacked the fix of [bug 122](122-signal-handler-and-another-writer.md). A handler interrupted a flush, and joined a thread that wrote with the same writer, as a program may when it is told to stop. Neither ever returned.

## Cause

The interrupted call had the turn at the writer, and only the handler's own waits polled it.

## Fix

While a handler runs, every blocking wait in the process polls the calls that are interrupted.

## Tests

`test_a_signal_handler_can_wait_for_a_thread_that_shares_the_interrupted_writer`, in `make test-python`, failed before.

## Cost

An interrupted write or commit may now also finish because another thread waits. An interrupted read is still not polled, since its events could be lost. So a handler must not wait for a thread that needs the same reader or worker.

## What failed on the way

Nothing.

## Attempt to break it

None yet. The review that found it also wrote the fix, and nobody else has attacked that.
