# Bug 407: a restore brought back a forgotten name, and its replay was skipped

## How it showed

An independent test of backups forgot a till's name after the backup, and used it again. In the restored cluster the till opened the name afresh. It joined the earlier use, and all its events were skipped.

## Cause

The restored cluster could not tell the two uses apart. A writer that keeps no generation sends just what a replay of the earlier use would send, but for its events' contents.

## Fix

A writer that gives its generation is [refused if that was lost](../lost-generations.md).

For any other, each container records a hash of the key and payload of the first eight events that a generation stores there. Backups keep it. If a generation came from a backup, a writer that has another event under one of those numbers is refused, and stays refused. The first fix kept one event, and failed where every use began with the same header.

Ending the earlier generation unasked was rejected. It may have its own events to replay first, and its numbers would be gone.

## What is left

Without a generation, a later use is still skipped if it begins with the same eight events, or never uses their numbers, or if the earlier use [began under 0.2.0](1043-use-from-before-the-upgrade.md).

No complete fix keeps promise B4. Take a till that replays Monday, and one that replays a Tuesday with the same events. Their backups and their requests are the same. The first must be skipped, and the second must not.

| option | why it was rejected, unbuilt |
| --- | --- |
| Refuse every opening of a backup's use that gives no generation | It would stop every replay that follows 0.2.0's documents, on the day of a disaster. Most of those writers never reuse a name. |
| Refuse that only for names that had been reused before | It needs a tombstone for each forgotten name, and misses the first reuse. |
| Keep a hash of every event | A name's state would grow with each event for ever, and equal events would still be skipped. |

## Tests

`a_replay_without_a_generation_is_not_skipped_after_a_lost_forget`. `a_later_use_that_begins_with_the_same_event_is_not_skipped` has lost its mark. `a_later_use_that_begins_with_the_same_eight_events_is_not_skipped` is expected to fail.

## Cost

Eight small records and about 110 bytes of a snapshot for each generation and container, which the unit test of a name's size does not include. Each named append makes one more look-up, which was not timed. After a restore, a program that makes one of those events anew with other contents is refused, where it was skipped.
