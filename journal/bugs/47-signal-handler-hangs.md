# Bug 47: a Python signal handler that flushed a writer hung for ever

## How it showed

The main thread was waiting in `writer.flush()` when SIGTERM came, and the handler's own `flush` never returned.

## Cause

The handler ran inside the interrupted call's wait. That call held the writer's lock, and only this thread could poll it.

## Fix

A handler's wait also polls the interrupted calls on the same object, each of which keeps its outcome for its own caller. That covers writers, transactions and a stage's writes. A handler that uses a reader which it interrupted gets `RuntimeError`, since events would be lost if it finished that read and then raised an exception.

## Tests

`test_a_signal_handler_that_flushes_does_not_hang` in `make test-python`.

## Cost

None that was measured.

## What failed on the way

Nothing.

## Attempt to break it

An independent review had a handler read from the reader that it had interrupted, and then write. The read was refused, and the interrupted call got the event.
That is now `test_a_signal_handler_that_uses_the_reader_which_it_interrupted_is_refused_and_loses_nothing`.
A later one made a handler hang on another object than the one that it had interrupted, which is [bug 122](122-signal-handler-and-another-writer.md).
