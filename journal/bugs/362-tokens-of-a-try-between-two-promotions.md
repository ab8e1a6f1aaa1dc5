# Bug 362: a promotion that is run again keeps the tokens of a try in between

**Fixed.** It lost no event.

An independent check found it by reading the fix of [bug 321](321-tokens-of-an-abandoned-restore.md), and then showed it in the simulator. A promotion is given up while it waits for a host. A restore from another location into the same registry is given up too.
The promotion is then run again. It found its own record, and so imported no tokens. The new cluster had the other backup's, which may include some that had been revoked since.

Each try of a promotion now imports its tokens. The test is `a_promotion_that_is_run_again_leaves_no_token_working_that_a_try_in_between_brought`.

## What is left

No restore removes a quota that an earlier try has set, if its own backup has none under that key.
That has since been fixed, as [bug 504](504-early-restore-pins-its-backup.md).
