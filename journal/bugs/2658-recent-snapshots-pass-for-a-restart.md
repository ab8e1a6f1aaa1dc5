# Bug 2658: snapshots that no mark was past passed for a restart

This bug is **fixed** where the machines have kept running. An independent test found it.

All three log servers were killed and put back to snapshots that were under a second old. A read then succeeded without 40 of 80 events. Only the mark in the registry showed an old disk, and that is up to a second behind.

Each sync of the journal now notes its position in shared memory, and a start takes that for part of the mark. The servers then wait for their newest disks, and say so. It costs one write to memory for each sync. See [One history](../one-history.md).

The test is `servers_whose_machines_have_kept_running_know_a_snapshot_that_no_mark_is_past`.
