# Bug 635: a stuck group's lag stays at 0 s

It is open. An independent test of compaction found it in release 0.2.0, on real processes.

## How it showed

The lag in seconds stayed 0 for a group at the head of a compacted stream, and for one in a segment that was sealed before the present leader came.

## Cause, by reading

`controller/src/policy/lag_meter.rs` gives 0 if it has no samples of a place's segment. The head of a base names segment 0, and a new leader has no samples of sealed segments.

## Test

`the_lag_in_seconds_grows_for_a_group_that_is_stuck_at_the_head_of_a_base` and `the_lag_in_seconds_grows_under_a_new_leader_for_a_group_that_is_stuck_in_a_sealed_segment`, in `sim/tests/compaction/groups.rs`, are expected to fail.
