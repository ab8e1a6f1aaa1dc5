# Bug 709: bursts of irregular numbers stop a name

An independent test of the clients found it in release 0.2.0, on real processes.

## How it showed

Six openings of a name each wrote 16,000 irregular numbers to two segments during a short stall, without a flush. All later batches were refused.

## Cause

A new opening's first append displaces no window in `marks/named.rs`, and eviction runs only after an append is stored.

## Fix

It is that of [714](714-a-stall-stops-named-writers.md): an append that finds no room makes all the name's recent numbers old ones.

## Test

`a_name_takes_batches_after_openings_that_wrote_bursts_of_irregular_numbers_without_a_flush`, which also requires a replay to skip just the used numbers.

## Cost

By reading, it is that of [714](714-a-stall-stops-named-writers.md#cost): a replay after such a burst may need long-term storage, and the fix begins when an upgrade is finalised.
