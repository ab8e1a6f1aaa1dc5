# 567: A sink called kept events truncated

**Fixed.** An independent test of groups found it.

## How it showed

A sink with empty rows failed once the head had passed its start, though all 100 events were still held for its group.

## Cause

The fix of bug 564 refused a start with any event before the head, even one that it had just read.

## Fix

Such a start is taken if it can be read and the group is still there, since retention then holds the events as it does for a stage.

## Tests

`empty_rows_are_filled_from_expired_events_that_are_held_for_the_group`

## Cost

If retention stops waiting before the sink has caught up, the sink fails as truncated with filled rows. They must then be emptied again.
