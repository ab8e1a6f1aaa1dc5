# Bug 1095: frequent deletions of streams starve all backups

An independent test of rights found it in release 0.2.0, on real processes.

## How it showed

One client deleted 50 scratch streams a second. A standby that was 70 ms away took no backup for a minute, and kept every stream's retention and compaction waiting.

## Cause

A backup begins again if a stream is deleted before it has been copied. It then had retention and compaction wait, which does nothing against deletions.

## Fix

A backup that a deletion has overtaken has deletions wait while it tries again, for five seconds at most. No deletion waits twice. It holds up retention only if that did not help, and logs further tries. It copies the newest streams first.
If a deletion spoils the cut itself, the leader has others wait for a second.

Leaving the deleted stream out of the backup would be wrong. Its events may have been moved to another stream after the cut, and a restore to a time before a mistaken deletion would lack the stream.

## Tests

`frequent_deletions_stop_neither_a_distant_backup_nor_retention`, in `sim/tests/backups/deletions.rs`, failed before.

## Cost

Deleting a stream or a group can take up to five seconds longer while a backup is behind. The protocol has one more call, `DelayDeletions`. Short-lived streams that take longer than that to copy can still starve a backup.
