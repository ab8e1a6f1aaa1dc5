# Bug 1860: a late answer is counted against a new lane of the same segment

By reading it lost nothing, since the segment is sealed and has given its last word. The code is the same in 0.3.0.

## How it showed

At 29e88a5b, `anabranch-sim redelivery --seed 231` panicked with an overflow in `Lane::answered` (`client/src/writer/lane.rs`). Later commits have shifted the draws, and that seed passes.

## Cause

A trace of the writer's answers showed this order:

1. A lone write's answer patched the writer's map, putting a sealed segment's successor in its place. The segment's lane was closed with an append still unanswered.
2. The segment then came back into the map, and the same events got a new lane to it. That fits `Writers::adopt` taking a fetched map that is older than the patch, but not older than the map that was patched.
3. The old append's answer was counted against the new lane, and so the new append's answer took the count below zero.

In a release build the count wraps, so those events seem unanswered until they leave the lane. A writer that stops meanwhile waits for its deadline, and calls them unknown.

## Fix

A lane ignores the answers of passes before its first, and a probe now names its pass too. That holds however a segment comes back.
Keeping a fetched map from undoing a patch would need a record of what each patch and each traced map has replaced.

The test is `a_late_answer_is_not_counted_against_a_later_lane_of_its_segment`.
