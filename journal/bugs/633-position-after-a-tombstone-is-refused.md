# Bug 633: a reader that has missed no tombstone is refused

An independent test of compaction found it in release 0.2.0, on real processes.

## How it showed

A reader had got a stream's only tombstone. Once that had gone, its position was refused as truncated.

## Cause

The controller took the pass's whole cut as the horizon, and not the places of its tombstones.

## Fix

Each part says where its last tombstone is, and `state/horizon.rs` moves the horizon only that far, for that part's keys. Records without that field give the whole cut, as they did. It costs a few bytes for each part.

## Test

`a_reader_that_has_had_the_only_tombstone_goes_on_after_that_has_gone` and `a_tombstone_that_has_gone_is_remembered_through_scales_and_other_keys_tombstones`
