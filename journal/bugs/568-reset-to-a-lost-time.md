# 568: State was cleared for a time that retention had passed

**Fixed.** An independent test of groups found it.

## How it showed

`group reset --to TIME --clear-state` succeeded. The stage got 100 of the 200 events since that time, and a count of 2 became 1.

## Cause

The search gave the head for such a time, which passed the check of bug 442.

## Fix

If the head has passed any event, a reset to a time needs a kept event before its position. Otherwise it is refused. A new group's start is left as it was, since it deletes nothing.

Bug 1183 has since changed that rule.

## Tests

`state_is_not_cleared_for_a_time_that_retention_has_passed`

## Cost

The times of removed events are not recorded. So a time between the last removed event and the first kept one is refused too, and a reset to the head does the same job.
For the same reason, a removed event goes unnoticed if its writer gave it a later time than a kept event has.
A reset to a time makes two more queries and up to two short reads for each source.
