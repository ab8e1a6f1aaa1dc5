# Bug 1092: streams whose names sort late are never compacted

Independent tests of heavy loads and of rights found it in release 0.2.0, on real processes.

## How it showed

A cluster had 64,000 idle segments and 40 small compacted streams in use. The first 16 had a pass every 15 s, and the others never had one.

## Cause

The leader began passes in the same time slice in which it sampled all segments. So it ran out of time after one pass, and began again at the first name a second later.

## Fix

Each stream's pass is a job in its owner's backlog, as its retention is (`leader/passes.rs`). Those that have waited longest are queued first.

## Tests

`a_leader_that_is_always_out_of_time_begins_passes_for_every_stream`, in `sim/tests/compaction/shares.rs`, failed before, with 2 streams of 30.

## Cost

The leader queues a job a second for each compacted stream.
