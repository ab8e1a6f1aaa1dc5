# Bug 232: a position that was saved from a group missed a deletion in silence

## How it showed

An independent check found it by reading, and then showed it in the simulator. A group read a key's value. The key was deleted, a pass ran, and the group's position was saved. The group went on, and the tombstone went. A reader from the saved position then got neither the tombstone nor an error.

## Cause

The controller marked a group's places with the latest pass, as if their reader had just begun at the head. That is harmless for the group, since tombstones wait for it. They do not wait for a copy of its position.

## Fix

A group's places are marked with the pass whose tombstones may already be gone. The group has passed those, or began after them.

## Test

`a_position_that_was_saved_from_a_group_misses_no_deletion_in_silence`
