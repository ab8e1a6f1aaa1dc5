# Bug 1094: a scale aborts a wide transaction

An independent test of commits found it in release 0.2.0, on real processes. It is fixed up to 1.2 million pieces, and **open** beyond that.

## How it showed

A transaction of 2,000 participants wrote to 16 segments. The stream was scaled to 256, and the commit was aborted as in too many pieces.

## Cause

Each shadow is merged into every segment that has its keys, so the scale made 512,000 pieces of 32,000. The limit of 400,000 was applied to those, since one container's order to merge must fit a log entry.

## Fix

A larger order is divided, with each segment's pieces kept together. The limit of 400,000 now applies only to what was handed in. This takes effect once an upgrade is finalised, since release 0.2.0 would number the orders differently.

**What is left.** The leader queues all pieces in one step, and keeps 20 bytes for each. So a commit is still aborted beyond 1.2 million, or beyond its `transaction-bytes`. A cure would queue each shadow once for each container, and have that work out the pieces, which changes both logs' formats.
Refusing such a scale was considered. It would let one open transaction stop a stream's scales for a day, and would miss participants that have yet to hand in.

## Tests

`a_scale_from_16_segments_to_256_does_not_abort_a_transaction_of_4000_participants` failed before. `a_scale_from_16_segments_to_256_does_not_abort_a_transaction_of_10000_participants` is expected to fail. Both are in `controller/src/state/tests/scales.rs`.

## Cost

The largest commit takes the leader three times as long as before.
