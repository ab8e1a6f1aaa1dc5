# Bug 705: a lost piece leaves a compacted stream unreadable

An independent test of the operator's tools found it in release 0.2.0, on real processes.

## How it showed

After `txn give-up`, a compacted stream stayed unreadable, though every key was written again.

## Cause

The marker matches every key, and stopped the compactor as it does any reader.

## Fix

Once an operator has [accepted the loss](../accepting-losses.md), readers pass the marker, and the next pass removes it. Writing keys again is not enough by itself, since the store cannot know which keys were lost.

## Test

`a_compacted_stream_that_has_lost_a_piece_is_mended_by_writing_every_key_again`, which [now accepts the loss](../changed-tests/accepted-losses.md)

## Cost

By reading, it is that of [704](704-giving-up-hides-later-commits.md#cost), and one more pass for each acceptance. The stream stays unreadable until an operator acts. After that, a key whose latest event was lost has an earlier value or none, until it is written again.
