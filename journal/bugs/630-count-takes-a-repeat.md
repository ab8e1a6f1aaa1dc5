# Bug 630: a commit by count takes a repeat for the missing part

It is open. An independent test of suspected bugs found it in release 0.2.0, on real processes.

## How it showed

A debit that was run twice stood in for its credit. This is what the fix of [450](450-commit-by-id-lands-half.md) left.

## Cause, by reading

A count counts joins, which have no identity. Only `write --txn` names a part by a digest of its events.

## Test

`a_commit_by_count_does_not_take_a_repeated_part_for_the_missing_one`, in `sim/tests/pipeline/counted_parts.rs`, is expected to fail.
It repeats the same events in Rust. Nothing can tell a repeat with other events from a second part.
