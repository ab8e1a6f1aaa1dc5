# Bug 2918: a consumer that outlived a restore skipped its lost work

An independent test found it. A cluster was restored at the same addresses, and a librdkafka consumer that had kept running went on from its own position. A hundred inputs had no output.

**Cause.** The backup had the group's members and generation, and the coordinator took them as they were.

**Fix.** A new table notes the history in which a group's members joined. After a restore or an accepted loss they are dropped, and so join again and ask for their offsets. Backups from before the upgrade was finalised lack that row.

**Test.** `a_member_that_has_outlived_a_restore_must_join_again_and_ask_where_to_go_on`
