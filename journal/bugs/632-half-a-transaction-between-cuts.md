# Bug 632: the same two cuts give a transfer, and later only its credit

It is open. An independent test of suspected bugs found it in release 0.2.0, on real processes.

## How it showed

A transfer and a later event of the debit's key lay between two cuts. After a pass, a read between those left out the debit, with no error.

## Cause, by reading

`client/src/reader/base.rs` refuses a read up to a cut only if a key could be lacking.

## Test

`a_read_between_two_cuts_gives_a_whole_transaction_or_is_refused_after_a_pass`, in `sim/tests/compaction/readers.rs`, is expected to fail.
