# 505: A prune beside late backups damaged a confirmed one

**Fixed.** An independent test of backups found it. It is what was left of bug 311.

## How it showed

Five runs overlapped, and four of their indexes arrived late. A prune deleted two objects of the backup that the last run then confirmed.
In another case, `verify` called a damaged backup whole, because it was pruned during the check.

## Cause

The prune assumed that a run builds on one of the three newest backups. `verify` passed over objects that had gone with their backup.

## Fix

No count is enough. A prune deletes nothing unless the newest backup is of the last run that has announced itself. A run that passes over a damaged index copies all events again, since the earlier index may be in the middle of being pruned.

`verify` gives a verdict only on a backup that still exists at the end. Without `--number` it goes on with the newest, and reads only what is new in that.

## Tests

`a_prune_spares_what_a_run_builds_on_however_many_indexes_arrive_late` and `a_backup_that_is_pruned_while_it_is_verified_is_called_neither_whole_nor_damaged`

## Cost

A run that had died stopped pruning until a backup succeeded, which became [bug 725](725-full-location-cannot-be-pruned.md).
