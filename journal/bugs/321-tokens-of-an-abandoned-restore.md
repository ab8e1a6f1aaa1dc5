# Bug 321: a restore kept the tokens of an earlier try

## How it showed

An independent check found it by reading, and then showed it in the simulator. A restore of the newest backup is given up while it waits for a host. An older backup is then restored into the same registry. A token that only the newer backup had worked in the new cluster.
So would an intruder's, if the older backup had been chosen to be rid of that, or another cluster's, if the first try had named the wrong location.

## Cause

A restore puts its tokens into the registry before it creates the cluster, and only added to what was there.

## Fix

Each try revokes the tokens that its backup lacks. Deleting them would not do, since a waiting node may have heard of them, and notices only revocations.
Such a node also remembers a revocation. So if a third try goes back to the first backup, that node refuses the tokens which the second lacked, until it is restarted.

A try that finds a cluster in the registry now leaves the tokens alone. Otherwise the slower of two restores could undo a revocation.

## Test

`a_restore_that_was_given_up_leaves_no_token_working_that_the_next_ones_backup_lacks`
