# Bug 1093: compaction's bases overrun every limit

An independent test of rights found it in release 0.2.0, on real processes.

## How it showed

One client compacted 49,000 segments. Its `metadata-bytes` grew by themselves from 5.2 to 11.7 MB, past its quota and the cluster's total. Another client could then not restart its worker.

## Cause

A pass was admitted without asking the accounts, and its base was then charged to the stream's owner.

## Fix

A pass needs room for its base, as a new stream does. A stream that cannot get a first base, or a wider one, shows in the status with the limit that it has met.
An owner that is out of room may still replace bases with ones that are no wider, one at a time, since compaction is what frees its room.

Reserving two bases when compaction is switched on was considered. It would treble what every compacted stream is charged, and change what old logs replay to.

## Tests

`bases_stay_within_the_room_for_metadata_and_those_that_fit_keep_being_replaced`, in `sim/tests/compaction/shares.rs`, failed before.

## Cost

At its limit, an owner gets at most one pass a second. What a finished pass records of its parts is charged only when it ends, and comes out of the last quarter of the limit.
