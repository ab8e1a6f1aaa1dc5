# Promotions draw their ids

The simulator must know a cluster's id before it starts. For a promotion it took the id of the backup's folder, which was [bug 405](../bugs/405-promoted-copies-share-an-id.md).

The `restore` scenario and `testing/sim/tests/restores` now set the registry's nonce for a promotion, as they did for a restore by copying. No assertion, limit or seed has changed.

An independent check, by reading, judged them as strict. A promotion's new site now draws an id, so an old seed of `restore` may take another course from there.
