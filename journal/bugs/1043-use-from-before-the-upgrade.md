# Bug 1043: a later use was taken for one that began under 0.2.0

It is a form of [bug 407](407-restore-revives-a-forgotten-writer.md).

**How it showed.** An independent test of writers' names began a use under 0.2.0, finalised the upgrade and took a backup. After the restore, a later use that gave no generation was acknowledged and wholly skipped.

**Cause.** The sample was of the first event after finalising. The later use never reached that number.

**Fix.** Release 0.2.0 kept no sample, and none can be made later. [A restore now locks each name](../locked-after-a-restore.md), which needs nothing from the release that began the use.

**Test.** `test_a_later_use_of_a_name_is_not_taken_for_one_that_began_under_the_release`.
