# Bug 707: shares' positions cannot be joined after a move

It is open. An independent test of the operator's tools found it in release 0.2.0, on real processes.

## How it showed

After a move to a new cluster, shares' positions could not be joined if only some had been saved again.

## Cause, by reading

`Position::join` demands one cluster id.

## Test

`shares_positions_can_be_joined_after_a_move_though_only_one_was_saved_again`, in `sim/tests/restores`, is expected to fail.
