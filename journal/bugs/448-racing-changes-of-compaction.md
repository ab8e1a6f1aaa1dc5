# Bug 448: racing commands turned compaction back on

## How it showed

An independent test of the command ran `--keep-tombstones 2d` beside `--no-compact`. Both succeeded, and compaction stayed on in 97 of 240 pairs. A bare `--compact` could likewise shorten the life of tombstones.

## Cause

The command read the setting, and later replaced it without a condition.

## Fix

`SetCompaction` names the setting that it replaces, and the command works its change out again if that has changed.

## Tests

`client/tests/cluster/in_use.rs`: `a_change_of_compaction_does_not_undo_one_that_races_it`.

## Cost

A new field, which nodes of 0.2.0 go without during an upgrade.
