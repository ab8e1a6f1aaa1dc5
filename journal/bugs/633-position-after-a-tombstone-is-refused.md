# Bug 633: a reader that has missed no tombstone is refused

It is open. An independent test of compaction found it in release 0.2.0, on real processes.

## How it showed

A reader had got a stream's only tombstone. Once that had gone, its position was refused as truncated.

## Cause, by reading

`controller/src/state/compaction.rs` takes the pass's whole cut as the horizon, and not the places of its tombstones.

## Test

`a_reader_that_has_had_the_only_tombstone_goes_on_after_that_has_gone`, in `sim/tests/compaction/deletions.rs`, is expected to fail.
