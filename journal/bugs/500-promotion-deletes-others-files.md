# 500: A promotion deleted files that were not its own

**Fixed.** An independent test of backups found it.

## How it showed

With a standby at `dr` and timed backups at `dr/backups/nightly`, promoting the standby deleted all the timed backups. So did each repeat of the command. Files under `backup-attachments` went the same way.

## Cause

The promotion deleted every name in a recursive listing of its two folders.

## Fix

A file is deleted only if its name is exactly one that a run or a restore would write. That holds for a restore's seeds and a prune's garbage too.

## Tests

`a_promotion_deletes_only_the_files_of_its_own_backups`

## Cost

None.
