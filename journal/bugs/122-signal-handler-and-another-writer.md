# Bug 122: a Python signal handler hung on another object than the one that it had interrupted

## How it showed

An independent review attacked the fix of [bug 47](47-signal-handler-hangs.md). With a small `write_buffer_bytes`, a handler that interrupted a write and used another writer never returned. Nor did one that opened a named writer while it had interrupted the opening of another.

## Cause

The interrupted call held room in the client's buffer, or the turn to look up the stream's first segments. A handler polled only interrupted calls on its own object.

## Fix

A handler's wait polls every call that its thread has interrupted, except reads, which hold nothing that is shared.

## Tests

`test_a_signal_handler_can_use_another_writer_while_the_interrupted_one_waits_for_room` in `make test-python` fails without the fix. The opening of a named writer was run by hand, before and after.

## Cost

An interrupted write or commit may now finish while a handler waits for any call, even if that handler then raises an exception. An interruption has never ruled that out.

## What failed on the way

Nothing.

## Attempt to break it

[An independent review](../review-connections.md) ran about 950 handlers, some nested and some raising, inside writes, flushes, openings, commits, stages and reads. None hung, and each event was stored once.
But a handler that waited for another thread did hang, which is [bug 135](135-signal-handler-joins-a-thread.md).
