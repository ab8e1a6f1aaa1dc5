# Bug 2041: a rebalance and a member's transaction waited for each other

## How it showed

franz-go's `TestTxnEtl` with cooperative rebalancing stood still for 60 s in two runs of seven, until a transaction timed out.

## Cause

The coordinator held every assignment until each transaction that had sent the group's offsets was over. franz-go sends its offsets, and then ends the transaction only after a heartbeat. It sends none until it has its assignment.

## Fix

The coordinator reads the assignment, and waits only for a transaction whose offsets are of a partition that another member gets. A cooperative member keeps its partitions until it has revoked them, and an eager one has given up its transaction before it joins.

## Test

`a_rebalance_waits_only_for_the_offsets_of_partitions_that_move`
