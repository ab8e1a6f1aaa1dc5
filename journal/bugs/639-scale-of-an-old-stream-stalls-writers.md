# Bug 639: a scale of an old stream stalls named writers

An independent test of heavy loads found it in release 0.2.0, on real processes.

## How it showed

A stream went from 16 segments to 256 and back 90 times. At the next scale, 5,000 named writers in one process waited 20 s.

## Cause

At each scale and each opening, every named writer asked the leader for all the segments that the stream has had, and then the hosts for its mark in each.

## Fix

A container keeps a name's used numbers for the whole stream, so one segment in each container is enough to ask by. The writer also checks that its former segments are sealed, but an epoch is published only after its seals.
So the leader now answers with the segments of epoch 0, the stream's first in each container, and those of the published and latest epochs (`state/anchors.rs`). The answer has the same form as that for a stream whose old segments have been forgotten, so older clients gain too.

## Tests

`what_a_named_writer_asks_about_does_not_grow_with_the_streams_history`, in `sim/tests/pipeline/bystanders.rs`, was expected to fail, and now passes. It bounds the size of the leader's answer, and does not time the stall.

## Cost

Each new leader goes through a stream's history once, when it is first asked.
