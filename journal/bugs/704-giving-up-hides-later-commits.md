# Bug 704: giving up a piece hides the commits that waited behind it

It is open. An independent test of the operator's tools found it in release 0.2.0, on real processes.

## How it showed

After `txn give-up`, no reader got the 100 commits that were acknowledged while the piece waited.

## Cause, by reading

Cuts wait behind those commits, and only salvage can step over the marker.

## Test

`a_commit_that_waited_behind_a_piece_can_be_read_once_that_is_given_up`, in `sim/tests/pipeline/lost_pieces.rs`, is expected to fail.
