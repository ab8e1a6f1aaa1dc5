# Mending a compacted stream that has a gap

The two tests in `sim/tests/compaction/losses.rs` were expected to fail. They wrote the only key again, and demanded that the stream then be readable.
The store cannot know that no other key was lost, so that would have hidden a loss.

They now demand that the stream still be refused at that point. Then they [accept the loss](../accepting-losses.md), and demand the same table as before, and a pass too.

An independent review, by reading, found them stricter.
