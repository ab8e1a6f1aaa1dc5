# Bug 1122: an outage still made dead letters, through writers, readers, other tasks and timeouts

## How it showed

The fix of [488](488-missing-stream-makes-letters.md) left it. A block that waited for a plain writer during an outage made a letter of its good event. Once that writer had stopped, so did every later block.
An independent check of recorded requests also got letters in Python from a deleted stream, a missing object, a transaction that gave up, and an error that was raised while handling the client's.

## Cause

Only requests that failed in the block's own task were noted. With the default deadlines few fail at all, and an outage shows as the program's own timeout.

## Fix

[Only the stage's own word makes a letter](../only-the-programs-calls.md), so it no longer matters which task or client meets an outage.
The rest of this file is about the first fix, which that has replaced.

## The first fix

Writers and readers note their failures too, and a wait for the store that is cancelled counts as one. A wait of under 20 ms does not, since a bad event's failure cancels the calls beside it, and must still make its letter.

Trouble is also noted for the whole client, since any task may be working for the block. If the client has had any during a failed block, there is no letter, and the input comes again. That gives no error, so that a failover stops no stage. Both languages share this rule.
They also share one short list of the errors for which an event can be to blame, and Python looks into an exception's context as well as its cause.
In Python, a `TimeoutError` also goes on if one of the block's calls was cancelled.

## Tests

`client/tests/edges/blame.rs`, `test_another_clients_deleted_stream_makes_no_dead_letter` and `test_the_programs_own_timeout_makes_no_dead_letter_if_it_ends_a_wait_for_the_store`.

## Cost

A bad event that fails during unrelated trouble costs its transaction. If that goes on, the stage is told that it is not getting on.
A Rust block that uses a second client in another task is still not seen.
Counting another task's "not found" as trouble was [bug 1360](1360-neighbours-refusal-stops-letters.md).
