# 571: A sink of a compacted stream stored a start that was lost

**Fixed.** An independent test of groups found it.

## How it showed

A sink that began at the tail had its rows emptied after a tombstone had gone. It filled them and failed as truncated, and a reset did not help.

## Cause

The start was not checked against the tombstones that had gone.

## Fix

It is checked as a reader's position is, before any row is filled.

## Tests

`a_sinks_rows_stay_empty_until_a_reset_if_a_tombstone_since_its_start_has_gone`

## Cost

Two more queries when such a worker starts.
