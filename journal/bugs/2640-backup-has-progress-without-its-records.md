# Bug 2640: a backup had Kafka Connect's offset, but not the records before it

An independent test found it, on real processes. It lost data after a restore.

**How it showed.** A quarter of the controller's packets to one host were lost while backups were taken. After the restore, Connect went on from an offset that was ahead of its topic, and up to 326 lines never came.

**Cause.** Containers were measured at different moments, and writes outside transactions went on between them.

**Fix.** [A backup's cut is one instant](../backups-at-one-instant.md), which has the options and the cost.

**Tests.** `a_backup_that_has_a_write_has_every_write_and_commit_that_was_acknowledged_before_it_was_sent`, and `a_backups_cut_does_not_have_writers_wait_for_a_slow_host_that_is_not_theirs`.
