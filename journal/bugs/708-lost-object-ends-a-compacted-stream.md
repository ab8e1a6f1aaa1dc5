# Bug 708: a lost object leaves a compacted stream unreadable

An independent test of the operator's tools found it in release 0.2.0, on real processes.

## How it showed

Giving up one object of a compacted stream ended its reads, its compaction and the cluster's backups.

## Cause

The placeholder, which the runbook has the operator put under the object's name, records no loss. So nothing could ever read past it.

## Fix

Once an operator has [accepted the loss](../accepting-losses.md), readers pass the damaged stretch. A pass then writes a base without it, so backups no longer need the object.
A stream that is not compacted becomes readable too, though backups needed its object until [bug 1393](1393-no-backup-after-an-accepted-loss.md) was fixed.

## Test

`a_pass_removes_an_accepted_loss_and_keeps_the_other_keys_though_nothing_is_written`, and `a_compacted_stream_that_has_lost_an_object_is_mended_by_writing_every_key_again`, which [now accepts the loss](../changed-tests/accepted-losses.md)

## Cost

By reading, it is that of [705](705-lost-piece-ends-a-compacted-stream.md#cost). A gap in a damaged object reaches to the end of its extent, so sound events there are given up too.
