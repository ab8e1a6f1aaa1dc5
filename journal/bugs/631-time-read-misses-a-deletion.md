# Bug 631: a read from a time misses a deletion that was dated ahead

It is open. An independent test of compaction found it in release 0.2.0, on real processes.

## How it showed

A writer whose clock was 60 s ahead deleted a key. Once the tombstone had gone, a read from just before its time gave neither the tombstone nor an error.

## Cause, by reading

`controller/src/state/compaction.rs` cuts a tombstone's time down to the leader's clock at the end of its pass. That keeps one from the far future from ending all reads from a time.

## Test

`a_reader_from_a_time_misses_no_deletion_by_a_writer_whose_clock_is_ahead`, in `sim/tests/compaction/deletions.rs`, is expected to fail.
