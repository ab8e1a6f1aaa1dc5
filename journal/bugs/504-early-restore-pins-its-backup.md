# 504: A restore that was tried early pinned that old backup

**Fixed.** An independent test of backups found it. It is also what was left of bugs 321 and 362.

## How it showed

A restore gave up, since the new nodes were not up. After a later backup, the same command exited with 0, and the cluster had 1 of 1,001 events. A secure one had the later backup's tokens, or an earlier try's quotas. A promoted cluster deleted the objects of all the later backups.

## Cause

Each try recorded its `Restoration` and imported its tokens before it waited for the nodes. The next try took that record for its own, whichever backup it had found.

## Fix

A try decides nothing until the nodes have answered, and a host has found that try's seeds. Only then does it claim the location, see that the backups there are unchanged, record its `Restoration`, import the tokens and create the cluster.
The record binds the registry to that backup, and any other is refused. So no tokens need be revoked, and the cluster's id no longer depends on the flags.

Replacing the record would be unsafe, since a slower try could do that after some logs had begun from the first one's seeds.

## Tests

`a_restore_that_was_tried_before_the_last_backup_takes_the_last_backup` and `a_registry_that_is_bound_to_one_backup_refuses_another`

## Cost

A restore that is killed between its record and the cluster's creation must be finished with the same backup, or begun again on an empty registry.
