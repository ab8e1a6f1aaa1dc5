# Bug 483: an abort after a cancelled write stalled a shared transaction for a minute

## How it showed

An independent test of the Rust client found it. In `CommitMode::Stage`, the next commit came after 70 s and not 10.

## Cause

The cancelled write had joined the round, but `abort` found no transaction to abort.

## Fix

The request that joins outlives the write, and `abort` aborts whatever it gives, in the background.

## Tests

`an_abort_after_a_cancelled_write_ends_the_transaction_that_the_stage_shares`.

## Cost

None.
