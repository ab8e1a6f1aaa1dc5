# 562: A join from the heads of streams with retention got half of some transactions

**Fixed.** A review of the design predicted it, and showed it on real processes.

## How it showed

Two streams each kept 50,000 bytes, and debits were larger than credits. A new join got only one side of 49 to 98 of 300 transfers.

## Cause

Retention moves each stream's head to a cut of its own.

## Fix

The other halves are gone, and to skip kept events in silence would be another bug. So such a start is refused, for a new group, a reset and a time alike. The error names starts that work.

A start is refused if a commit follows it in one source, and another source has been truncated and keeps no commit that is as old. That alone would refuse most joins of unrelated streams.
So a stream also notes the last commit that it shared with any other, and both sources must have shared one since then.

## Tests

`a_join_is_refused_a_start_from_which_retention_has_left_half_of_a_transaction`, `a_join_starts_at_the_heads_of_truncated_streams_that_share_no_transaction`

## Cost

A new join takes a cut. Some sound starts are refused too: where each source shares commits only with a third stream, or was made before the upgrade to 0.3.0 was finalised. The error gives the positions, to which the group can be reset on purpose.
