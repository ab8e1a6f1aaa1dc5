# 723: A backup was confirmed with objects beneath its mount point

**Fixed.** An independent test of backups found it.

## How it showed

A location was unmounted and mounted again during one backup. The command exited with 0, and `verify` found objects missing.

## Cause

A run looked only for its own announcement, and only after each index. That was left of bug 507.

## Fix

Before each index, a run looks for its announcement, and then for every file that it has written since the last index. Afterwards it requires the index itself to be listed. A mount would have to go twice, at just the right moments, to pass that.

## Tests

`no_backup_is_confirmed_with_a_file_beneath_a_mount_that_went_and_came_back` tries 81 spans of calls.

## Cost

One small request for each new file, and two round trips for each backup that has any.
