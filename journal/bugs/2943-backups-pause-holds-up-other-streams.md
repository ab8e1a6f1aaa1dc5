# Bug 2943: a backup's pause held up the writers of other streams

An independent test of [the pause](../backups-at-one-instant.md) found it, on real processes, before any release had it.

**How it showed.** With a standby, and commits that were pulled from storage which took 4 s a call, writers of an unrelated stream waited for up to 4 s at a time.

**Cause.** A write to a segment that had yet to be measured kept its turn, and nothing passes the head of the queue.

**Fix.** A stream whose measurement waits is taken out of the turns until it is measured, or its pause lapses.

**Test.** `a_backups_cut_that_waits_for_a_merge_holds_up_no_other_streams_writers`.
