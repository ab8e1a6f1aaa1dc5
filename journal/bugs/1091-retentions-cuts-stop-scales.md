# Bug 1091: retention's cuts use up the room for scales

An independent test of heavy loads found it in release 0.2.0, on real processes.

## How it showed

Eighty streams of 256 segments retained a week. After three hours' worth of cuts, every scale, new stream and new group was refused for want of `metadata-bytes`.

## Cause

Each stream kept up to 2,048 cuts for its retention, and stopped adding to them only when there was no room for anything new.

## Fix

A stream gains cuts freely only while its owner has used under a quarter of its `metadata-bytes`. It may have 64 in the second quarter, and 8 in the third. One that has more keeps them until they expire.

## Tests

`retentions_cuts_leave_room_for_scales`, in `controller/src/state/tests/bystanders.rs`, failed before.

## Cost

Retention grows coarser sooner. With 64 cuts, events can outlive it by about 3%, and with 8 by about a quarter. A cluster that is full at its upgrade gets the room back only as its cuts expire.
