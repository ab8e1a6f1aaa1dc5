# Bug 135: a Python signal handler hung if it waited for a thread that shared the interrupted writer or reader

## How it showed

An independent review attacked the fix of [bug 122](122-signal-handler-and-another-writer.md). A handler interrupted a flush, and joined a thread that wrote with the same writer, as a program may when it is told to stop. Neither ever returned.
A later review showed the same with a reader, which the first fix had left out.

## Cause

The interrupted call had the turn at the writer, and only the handler's own waits polled it.

## Fix

While a handler runs, every blocking wait in the process polls the calls that are interrupted.

A read is not polled, since its events would be lost if the handler then raised an exception. If another thread waits for the same reader, the interrupted read is dropped, which loses nothing, and begins again after the handler.
By reading, a worker needs no such rule: while its stage waits for a batch, the last batch refuses writes, and no other thread can take the next.

## Tests

`test_a_signal_handler_can_wait_for_a_thread_that_shares_the_interrupted_writer` and `test_a_signal_handler_can_wait_for_a_thread_that_shares_the_interrupted_reader`, in `make test-python`, failed before.

## Cost

An interrupted write or commit may now also finish because another thread waits. An interrupted read loses its place in line to other threads.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read the fix for writers, and found only the hang with a reader, which it ran and fixed. With 262 handlers that each joined two reading threads, each of 600 events was read once.

A later review ran that repair with streams of one and four segments. Over 1,200 handlers each started up to two reading threads with short timeouts, and most joined them, while one more thread read all the time.
Nothing hung, and each of 3,000 events was read once. No handler raised an exception, and workers were not run. That test is not kept.
