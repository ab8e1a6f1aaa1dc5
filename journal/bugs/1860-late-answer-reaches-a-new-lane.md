# Bug 1860: a late answer is counted against a new lane of the same segment

This bug is **open**. By reading it loses nothing, since the segment is sealed and has given its last word. The code is the same in 0.3.0.

## How it showed

At 29e88a5b, `anabranch-sim redelivery --seed 231` panicked with an overflow in `Lane::answered` (`client/src/writer/lane.rs`). Later commits have shifted the draws, and that seed passes.

## Cause

A trace of the writer's answers showed this order:

1. A lone write's answer patched the writer's map, putting a sealed segment's successor in its place. The segment's lane was closed with an append still unanswered.
2. The segment then came back into the map, and the same events got a new lane to it. That fits `Writers::adopt` taking a fetched map that is older than the patch, but not older than the map that was patched.
3. The old append's answer was counted against the new lane, and so the new append's answer took the count below zero.

In a release build the count wraps, so those events seem unanswered until they leave the lane. A writer that stops meanwhile waits for its deadline, and calls them unknown.

## The fix to make

Do not let a fetched map bring back a segment that a patch has replaced. Or have a lane ignore the answers of passes before its first, for which a probe needs a pass too. `writer/tests/late_maps.rs` is the place for its test.
