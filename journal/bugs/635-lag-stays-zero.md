# Bug 635: a stuck group's lag stays at 0 s

An independent test of compaction found it in release 0.2.0, on real processes.

## How it showed

The lag in seconds stayed 0 for a group at the head of a compacted stream, and for one in a segment that was sealed before the present leader came.

Independent tests also found that the seconds began again under each leader, and that a new leader at first showed no lag in bytes, and left such groups out of the status.

## Cause

The meter took a lack of evidence for 0. It had only this leader's samples, none of bases or sealed segments, and no length of a segment until its host reported.

## Fix

Every 5 s the leader notes where each group is furthest behind, and since when. A place in a base or before a sealed end counts from when it was first seen. A lag of 20 s is logged, once for as long as the group stays there, so the next leader goes on from it.
Until hosts have reported a group's sources, its lag is marked as unknown. It then has at least 1 byte, so that a program which waits for 0 goes on waiting.

It costs a walk over all groups every 5 s, and at most one record then. Ages that cross a change of leader rest on the two machines' clocks.

## Test

`the_lag_in_seconds_grows_for_a_group_that_is_stuck_at_the_head_of_a_base`, `the_lag_in_seconds_grows_under_a_new_leader_for_a_group_that_is_stuck_in_a_sealed_segment` and `a_new_leader_never_shows_a_stuck_group_as_caught_up_and_knows_how_long_it_has_been_stuck`
