# Bug 407: a restore brought back a forgotten name, and its replay was skipped

## How it showed

An independent test of backups forgot a till's name after the backup, and used it again. In the restored cluster the till opened the name afresh. It joined the earlier use, and all its events were skipped.

## Cause

The restored cluster could not tell the two uses apart. A writer that keeps no generation sends just what a replay of the earlier use would send, but for its events' contents.

## Fix

A writer that gives its generation is [refused if that was lost](../lost-generations.md).

Any other is now refused too, since [a restore locks each name](../locked-after-a-restore.md).

## What failed before

Each container recorded a hash of the first event that a generation stored there, and later of the first eight. A writer that had another event under one of those numbers was refused. A later use was still skipped if it began with the same events, or never used their numbers, or if the earlier use [began under 0.2.0](1043-use-from-before-the-upgrade.md).

No comparison can work. Take a till that replays Monday, and one that replays a Tuesday with the same events. Their backups and their requests are the same. The first must be skipped, and the second must not.

Ending the earlier generation unasked was rejected. It may have its own events to replay first, and its numbers would be gone.

## Tests

`a_replay_without_a_generation_is_not_skipped_after_a_lost_forget`, `a_later_use_that_begins_with_the_same_eight_events_is_not_skipped`.

## Cost

After a restore, a writer that keeps no generation is refused until its name is unlocked.
