# Bug 1184: a reset to the tail replaced a sink's lost start

## How it showed

An independent check of the promises found it. All of a quiet stream's events had expired. Its group was reset to the tail, and that was undone. An emptied database then got 1 of 101 events, with no error.

## Cause

The fix of bug 570 knew the head only by its position, and here the tail had the same.

## Fix

The request says whether the head was asked for.

## Test

`a_reset_to_a_tail_that_is_also_the_head_leaves_a_sinks_start_lost`.

## Cost

One more field in the request. A client of release 0.2.0 lacks it, so its resets replace no start, as in that release.
