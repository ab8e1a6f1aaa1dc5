# Bug 260: a read from a time missed a deletion in silence

## How it showed

An independent check found it by reading, and at first it was only documented. A copy of a table that was brought up to date from a time kept a deleted key, if compaction had dropped the key's tombstone.

## Cause

The position of a time was marked as that of a reader who had just begun at the head, and such a reader needs no tombstones. Nothing recorded the times of the tombstones that were gone.

## Fix

The horizon of dropped tombstones now has their latest time, and a time up to that is refused as truncated. The position is marked as a group's is ([232](232-saved-group-position-misses-a-deletion.md)), so it is also refused if a tombstone goes before it is read.

Two further rules keep that from refusing too much. A tombstone that is dated after its pass counts as of the pass, or one wrong clock would end all reads from a time. And a stage whose program says `start=` a time still restarts, since its group exists and has missed nothing.

Refusing every time that falls before the horizon's cut needed no new field, but is not enough. A search can land after the cut just because the tombstone that it would have found is gone.

## Test

`a_reader_from_a_time_misses_no_deletion_in_silence`
