# Bug 1050: after a restore, a writer was refused for an event that the backup lacked

## How it showed

Seeds 13 and 20 of the `restore` storm failed in CI: a clerk met the refusal that [bug 407](407-restore-revives-a-forgotten-writer.md) added.

## Cause

There were two. A print of the restored writers showed both.

- A generation's first event has no offset, so a backup saved its hash even if the event lay beyond the cut. In seed 13, a restored writer had such a hash and no used number. Nothing could have been skipped, and yet another event under that number was refused.
- In seed 20 the number was used, and the refusal was right. The storm's scribbler gives number 1 a new key each time. [It now forgets the name](../changed-tests/scribbler.md), as the message asks.

## Fix

A restore leaves out each hash whose number the backup lacks. A hash that was recorded since the restore refuses nothing, and serves only the next one.

## Tests

`a_first_event_is_not_restored_where_the_backup_has_none_of_its_writers_numbers`, `an_event_that_was_stored_since_the_restore_is_not_taken_for_the_backups`. They were not run without the fix.

## Cost

One check for each restored writer. No format or message changes.
