# Bug 631: a read from a time misses a deletion that was dated ahead

An independent test of compaction found it in release 0.2.0, on real processes.

## How it showed

A writer whose clock was 60 s ahead deleted a key. Once the tombstone had gone, a read from just before its time gave neither the tombstone nor an error.

## Cause

The controller cut a tombstone's time down to its own clock, so that one from the far future would not end all reads from a time ([260](260-read-from-a-time-misses-a-deletion.md)). The compactor removed the tombstone all the same.

## Fix

A compactor removes a tombstone only if the horizon covers both its place and its time. One that is dated ahead moves no horizon, and a later pass looks at it again. No clock has to be right for that.

It costs a pass for each `--keep-tombstones` while such a tombstone remains, and that tombstone's key stays in storage until its date. A host of release 0.2.0 still removes it early.

## Test

`a_reader_from_a_time_misses_no_deletion_by_a_writer_whose_clock_is_ahead`. [An older test](../changed-tests/far-future-tombstone.md) demanded the wrong answer.
