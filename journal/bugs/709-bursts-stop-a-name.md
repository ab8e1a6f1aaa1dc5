# Bug 709: bursts of irregular numbers stop a name

It is open. An independent test of the clients found it in release 0.2.0, on real processes.

## How it showed

Six openings of a name each wrote 16,000 irregular numbers to two segments during a short stall, without a flush. All later batches were refused.

## Cause, by reading

A new opening's first append displaces no window in `marks/named.rs`, and eviction runs only after an append is stored.

## Test

`a_name_takes_batches_after_openings_that_wrote_bursts_of_irregular_numbers_without_a_flush`, in `sim/tests/pipeline/many_openings.rs`, is expected to fail.
