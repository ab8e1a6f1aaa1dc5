# Bug 1061: a new group at an expired time starts at the head

It was suspected from reading the code, and a simulated test showed it.

## How it showed

A group was made at a time whose events retention had removed. It started with what was left, and got no error. A reset to the same time was refused.

## Cause

Only resets checked the time against the head.

## Fix

A new group gets the same check. That alone would refuse even the present in a quiet stream whose events have all expired. So a stream's description says by when all before its head was stored, and a later time is let through.
An expired event that was dated ahead of that went unnoticed until [bug 1183](1183-slow-transaction-hides-a-lost-time.md) was fixed.

## Two suspicions that did not hold

A stream that has lost events to retention cannot be compacted, so compaction hides no truncation from sinks and joins. The segments of epoch 0 are never forgotten, so a stream's beginning always has every key.

## Test

`a_new_group_is_refused_a_time_whose_events_have_expired_and_no_later_one`. `a_sinks_empty_rows_stand_for_every_key_once_the_first_segments_are_forgotten` covers the other two, and passed before the fix.

## Cost

By reading, a new group at a time asks the controller for each source's description, which has a new field, and may read from the head. A program that relied on such a start is now refused, and must start at the head.
