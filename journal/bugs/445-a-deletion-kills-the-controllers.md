# Bug 445: one deletion killed every controller

## How it showed

Independent tests of compaction and of commits ran `stream delete` and `client free --groups` where one stage read another's changelog. The leader panicked, and the command's retries killed each successor.

## Cause

Both listed their groups and then deleted each. Deleting one deleted its changelog's readers, which the loop then deleted again.

## Fix

`apply` deletes a list that is computed beforehand, has each thing once, and involves no recursion. Skipping groups that had gone would have turned the crash into a silent deletion ([441](441-deletions-take-a-changelogs-reader.md)). A panic of another cause would still be carried from leader to leader by retries.

## Tests

`client/tests/cluster/in_use.rs`: `a_changelogs_reader_goes_only_by_force_and_then_once`, and `state/tests/random_calls.rs`.

## Cost

None.
