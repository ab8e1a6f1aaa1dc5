# Bug 1330: some documented steps around a restore did not work

An independent test of the operator's tools followed them on real processes. Each ended in a refusal, and none lost anything.

| how it showed | cause | what is said now |
| --- | --- | --- |
| A standby that had lost only `backups/run-*` said that its folder had no backups | Those files tell the folder from [the disk beneath its mount](507-backups-beneath-a-mount-point.md) | The refusal names them, and says that `--afresh` deletes nothing |
| `write --resume` refused the last part of an outbox | It has a digest only of the whole | Give the whole file, or add `--unchecked` |
| A read from the restore's cut failed on the old site | The stream was newer than the cut | Read such a stream whole |
| A promotion could not be run again once its storage had moved | The runbook left `backups/` behind | Copy that too |

The runbook also said to restore a damaged object "from a backup", and meant a copy of the storage.

Only words have changed, so there is no new test and no cost.
