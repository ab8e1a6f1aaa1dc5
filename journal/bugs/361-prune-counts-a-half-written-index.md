# Bug 361: a prune counts a half-written index as a backup

**Fixed.** It could delete an older backup that should have stayed, but never the newest.

An independent check found it by reading, and then showed it in the simulator. A run that is killed while it writes its index to a folder leaves a file that is listed under the index's name, and cannot be read.
`--keep-last` went by the listing. With five indexes, of which the fourth was half-written, `--keep-last 3` left only backups 3 and 5. S3 lists nothing that is half-written.

A prune now spares older indexes until it has read enough backups. The test is `a_half_written_index_does_not_count_among_the_backups_that_a_prune_keeps`.

## What is left

A standby also goes by the listing when it chooses the first backup of each hour. If it is killed while it writes just that index to a folder, it keeps no backup of that hour.
That has since been fixed, as [bug 506](506-standby-keeps-no-backup-of-an-hour.md).
