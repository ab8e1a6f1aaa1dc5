# Bug 1154: after a restart, `up` keeps deleted and expired events

A review of release 0.2.0 suspected it, and showed it on real processes.

## How it showed

After a plain stop and start, a deleted stream and expired events stayed in storage, 239 MB in all.

## Cause

Stopping every node is a break, after which a cluster might be a copy. It holds its older objects until someone claims the storage.

## Fix

`up` locks a folder that contains its storage, so a copy has its own. It now claims the storage whenever a log server starts, with no challenge. It does not if a link or a mount leads the storage out of the folder.

## Tests

`a_stream_that_is_deleted_after_a_restart_leaves_the_storage` and `storage_behind_a_link_or_a_mount_may_be_another_clusters`.

## Cost

By reading, `up` keeps one more watch of the registry, and writes two claims there whenever a log server's record changes. It makes no challenge, so a cluster that was pointed at that storage from outside cannot object.
