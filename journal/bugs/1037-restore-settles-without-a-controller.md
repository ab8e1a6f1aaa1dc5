# Bug 1037: a restore that waited for its controllers took an old backup

**How it showed.** In an independent test of recorded requests, the last backup was taken while a restore waited for a controller. The new cluster had 1 of 1,001 events.

**Cause.** The fix of bug 720 settles on a backup once the nodes have answered the roll call, and controllers took no part in that.

**Fix.** They answer it too, and a restore waits for one.

**Test.** Four more cases in `a_restore_that_was_tried_before_the_last_backup_takes_the_last_backup`.

**Cost.** A new kind of record in the registry.
