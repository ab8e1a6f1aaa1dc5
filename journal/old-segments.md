# Why old segments were not forgotten at first

They now are, once retention has emptied them: see [bug 65](bugs/65-old-segments.md). This is how things stood before.

A sealed segment stays in the controller's state and in its container's until its stream is deleted, even once retention has passed all its events.

## What it costs

A simulated stream with a retention of zero was scaled from 16 segments to 256 and back, by doubling and halving, which makes 720 segments.

| cycles | the controller's snapshot | the one container's |
| --- | --- | --- |
| 1 | 32 KB | 31 KB |
| 11 | 343 KB | 341 KB |
| 31 | 1,014 KB | 987 KB |

That is about 45 bytes a segment in each. At one such cycle a day, a stream adds 12 MB a year to the controller's snapshot, and as much to all the containers'
together. Memory was not measured, and is some multiple of that. Opening a named writer also asks about every segment that the stream has had.

## Why it was left

Forgetting looked like one order, sent after a truncation. But four kinds of client can come back to a sealed segment after any time, and each needs more from it than "gone".

| who | needs | if the segment were simply dropped |
| --- | --- | --- |
| A named writer that replays its outbox | each old mark *with its segment's key range* | it would store events again that retention had removed |
| An idle writer with an old map | "sealed", and its final mark. Marks are kept by stream, and an append names only the segment | it could not tell this from a deleted stream, and would stop |
| An open transaction with an old map | a place for its shadow, since [a seal leaves shadows open](unsealed-shadows.md) | it would fail, and a scale never aborts a transaction |
| A saved position at the segment's end | its successors | a reader that had missed nothing would be told that it was truncated |

Only the first would break a promise, and a safe design exists: keep the range with each named mark, ask for marks by container and not by segment, and
answer a forgotten segment with an error that sends the client for a new map, where an event in doubt fails as too old to check. That changes the marks' format, three calls,
and how both kinds of appender follow a scale, which is the most delicate code there is. It was judged not worth that for 12 MB a year.
