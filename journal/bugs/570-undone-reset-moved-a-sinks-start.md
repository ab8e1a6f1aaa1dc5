# 570: Undoing a reset left a sink's start moved

**Fixed.** An independent test of groups found it.

## How it showed

A sink's group was reset, and the reset was undone. Its database was later restored to empty rows, and got 1 of 101 kept events, with no error. Release 0.2.0 was right.

## Cause

The fix of bug 564 made every reset replace the group's start, and an undo is a reset too.

## Fix

Only a reset to the head replaces a start, and only one that is lost or was not recorded. So no reset makes empty rows pass over kept events.

Letting any reset replace a lost start was rejected, since a mistaken reset to the tail would then outlast its undo.

## Tests

`a_reset_that_is_undone_leaves_a_sinks_start_as_it_was`, `group_that_recorded_no_start_has_none_until_it_is_reset`

## Cost

To start a sink anywhere else, its group must be deleted, as in 0.2.0. An undo does not bring back a lost start that the head has replaced.
