# Bug 407: a restore brought back a forgotten name, and its replay was skipped

## How it showed

An independent test of backups forgot a till's name after the backup, and used it again. In the restored cluster the till opened the name afresh. It joined the earlier use, and all its events were skipped.

## Cause

The restored cluster could not tell the two uses apart. A writer that keeps no generation sends just what a replay of the earlier use would send, but for its events' contents.

## Fix

[Bug 410](410-second-use-of-a-name-is-skipped.md) has the rule for a writer that gives its generation.

For any other, each container records a hash of the key and payload of the first event that a generation stores there. Backups keep it. If a generation came from a backup, a writer that has another event under that number is refused, and stays refused.

Ending the earlier generation unasked was rejected. It may have its own events to replay first, and its numbers would be gone.

**What is left.** Without a generation, a later use is still skipped if it begins with the same events, or never uses their numbers, or if 0.2.0 took the backup. Only a digest of every event would narrow that, and none could tell two equal events apart.

## Tests

`a_replay_without_a_generation_is_not_skipped_after_a_lost_forget`. `a_later_use_that_begins_with_the_same_event_is_not_skipped` is expected to fail.

## Cost

One small record and about 30 bytes of a snapshot for each generation and container, which the unit test of a name's size does not include. Each named append makes one more look-up, which was not timed. After a restore, a program that makes its first event anew with other contents is refused, where it was skipped.
