# Bug 705: a lost piece leaves a compacted stream unreadable

It is open. An independent test of the operator's tools found it in release 0.2.0, on real processes.

## How it showed

After `txn give-up`, a compacted stream stayed unreadable, though every key was written again.

## Cause, by reading

The marker matches every key, and has the greatest time.

## Test

`a_compacted_stream_that_has_lost_a_piece_is_mended_by_writing_every_key_again`, in `sim/tests/compaction/losses.rs`, is expected to fail.
