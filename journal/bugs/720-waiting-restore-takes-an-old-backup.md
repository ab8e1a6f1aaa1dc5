# 720: A restore that waited for its nodes took an old backup

**Fixed.** An independent test of backups found it.

## How it showed

A restore by copying waited for its nodes. The last backup was taken, and the nodes started. The restore exited with 0, and the cluster had 1 of 1,001 events.
By reading, a promotion that waited also missed any damage that came meanwhile.

## Cause

The fix of bug 504 listed the location again only for a promotion, which had verified its files before the wait.

## Fix

When the nodes first answer, a restore by copying looks for a later backup, and goes on with that. It looks only once, since it could never catch up with a running standby. A promotion that has had to wait verifies again.

## Tests

`a_restore_that_was_tried_before_the_last_backup_takes_the_last_backup`, which now has all four cases, and `a_promotion_finds_damage_that_came_while_it_waited_for_its_nodes`

## Cost

A restore beside a standby lists the objects twice. A promotion that is started before its nodes reads its files twice.
