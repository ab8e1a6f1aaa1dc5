# Bug 707: shares' positions cannot be joined after a move

An independent test of the operator's tools found it in release 0.2.0, on real processes.

## How it showed

After a move to a new cluster, shares' positions could not be joined if only some had been saved again.

## Cause

`Position::join` demands one cluster id. It must, since two ids do not show whether one cluster was restored from the other, or whether the older position lies beyond the backup.

## Fix

`Client::renew_position` checks an older position as a read would, and gives it as one of this cluster. HTTP and `anabranch position join` do that unasked when the clusters differ, so the command then connects. Python has `client.join_positions`.

## Test

`shares_positions_can_be_joined_after_a_move_though_only_one_was_saved_again`, which [now asks the cluster](../changed-tests/joining-after-a-move.md)

## Cost

By reading, one call to the controller for each position from an earlier cluster. Such a join needs a running cluster. Positions of one cluster are joined as before.
