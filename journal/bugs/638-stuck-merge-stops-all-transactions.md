# Bug 638: one stuck merge stops all streams' transactions

It is open. An independent test of commits found it in release 0.2.0, on real processes.

## How it showed

Commits to a stream went on while one of its merges was stuck. In the end no transaction could begin on any stream.

## Cause, by reading

Commits that are not merged keep their `transaction-bytes`, and one stream's can take all that the cluster has.

## Test

`commits_that_cannot_be_merged_leave_room_for_other_streams_transactions`, in `sim/tests/pipeline/bystanders.rs`, is expected to fail.
