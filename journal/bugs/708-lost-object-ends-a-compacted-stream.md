# Bug 708: a lost object leaves a compacted stream unreadable

It is open. An independent test of the operator's tools found it in release 0.2.0, on real processes.

## How it showed

Giving up one object of a compacted stream ended its reads, its compaction and the cluster's backups.

## Cause, by reading

The placeholder, which the runbook has the operator put under the object's name, records no loss.

## Test

`a_compacted_stream_that_has_lost_an_object_is_mended_by_writing_every_key_again`, in `sim/tests/compaction/losses.rs`, is expected to fail.
It covers the reads, and not the backups. If the fix gives up objects by a command, the test must call that.
