# 722: A backup kept another history's events after a truncation

**Fixed.** An independent test of backups found it.

## How it showed

A cluster was put back to a snapshot and took other events. Retention then moved a segment's head into the last 4 KiB that the backup had of it. The next backup succeeded, and its restore had 25 abandoned events in place of confirmed ones.

## Cause

A host took an end that it could no longer compare for one that matched. That was left of bug 511.

## Fix

A backup drops a segment's copy once the head has entered its end, and copies that short rest again. A host whose head has moved since the cut says so, and the backup takes a later cut.

## Tests

`a_backup_copies_again_an_end_that_truncation_keeps_it_from_comparing`

## Cost

Up to 4 KiB of such a segment are copied twice.
