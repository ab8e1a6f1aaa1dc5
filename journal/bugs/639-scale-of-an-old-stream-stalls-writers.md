# Bug 639: a scale of an old stream stalls named writers

It is open. An independent test of heavy loads found it in release 0.2.0, on real processes.

## How it showed

A stream went from 16 segments to 256 and back 90 times. At the next scale, 5,000 named writers in one process waited 20 s.

## Cause, by reading

At each scale, every named writer asks the leader for all the segments that the stream has had, and then the hosts for its mark in each.

## Test

`what_a_named_writer_asks_about_does_not_grow_with_the_streams_history`, in `sim/tests/pipeline/bystanders.rs`, is expected to fail.
It bounds the size of the leader's answer, and does not time the stall.
