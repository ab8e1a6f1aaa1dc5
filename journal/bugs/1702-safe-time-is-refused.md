# Bug 1702: a reset to a safe time was refused

## How it showed

A reset to a time between the last expired event and the first kept one was refused.

## Cause

A check from before times were recorded took "only later events are kept" for a sign that an expired one was dated ahead.

## Fix

That check is [deleted](../whole-or-refused.md). The recorded time of the expired events decides.

## Test

`a_group_is_reset_to_a_time_between_the_expired_events_and_the_kept_ones`
