# 725: A full location could not be pruned

**Fixed.** An independent test of backups found it.

## How it showed

A backup failed because its location was full. `prune` then freed nothing, so every later backup failed too.

## Cause

A prune could not tell what an unfinished run built on, so it waited for a backup to succeed (bug 505). A standby also pruned only after its first backup.

## Fix

A run's announcement names the newest index that it has seen, and it builds on none that is older. A prune goes by the newest backup that all later runs have seen. A standby that has no backup after 20 s begins to prune.

## Tests

`a_location_that_a_failed_backup_has_found_full_can_be_pruned`

## Cost

A prune reads one small file for each unfinished run. What those runs have written stays until a backup succeeds, and one of 0.2.0 still puts the prune off.
