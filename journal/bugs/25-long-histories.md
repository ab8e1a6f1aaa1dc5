# Bug 25: After a long history, no controller could take over

## How it showed

On real processes, within the default limits. A stream had had 200,000 segments, and 200 groups were made on it. Or four streams had had 130,000 each, and retention ran for a minute.
Then the leader was restarted. Each controller that claimed the log fell silent while it replayed, and was deposed by the next: over 100 times in two minutes.

## Cause

`Retain`, and a `JoinGroup` that makes a group at the head, went through every segment that the stream had ever had. The leader applies one such record in a turn, but a replay applied 256 entries without yielding.

## Fix

- A replay yields after every entry, for containers as for the controller. An entry holds no more work than its owner did between two flushes.
- A stream keeps its head's segments, those that the head has passed since the last truncation, and how far into its history the head has come. So a segment is visited once when the head reaches it and once
  when it is truncated, besides the rounds in which it is part of the head.
- Listing streams went through the whole history too, twice for each stream, and the status page does that every second. It now uses running totals.

Every other record was read for the same fault. `DeleteStream` goes through the history, but only once. Deciding a commit and describing groups follow positions through it, and were bounded already.
`DescribeStream` and `GetSegments` are not records, and their answers are the history.

## Tests

These count the work, and so do not depend on the machine.

| test | before | now |
| --- | --- | --- |
| `making_a_group_costs_no_more_after_a_long_history` | 10 segments visited after 2 scales, and 901 after 200 | the same after both |
| `retention_costs_no_more_after_a_long_history` | 224 and 14,480 | the same after both |
| `other_work_runs_between_any_two_entries` | 256 entries without a break | 1 |

`measuring_a_stream_costs_no_more_after_a_long_history` and `head_and_size_agree_with_going_through_the_whole_history` cover the running totals.
The two tests on real processes, in `crates/cli/tests/long_histories.rs`, pass. Side by side on a busy machine they took 146 s, of which 120 s are the second one's paced writes.

## Cost

The format of the controller's snapshot changed. It holds a few more bytes for each segment of a head, and a list of containers for each stream. A replay yields once for each entry, which was not measured.

## What failed on the way

Nothing.

## Attempt to break it

An independent review only read this fix, and found nothing to mend. It went through every use of a stream's history in the controller, and both replays, a successor's and a new owner's.
The new fields are all in the snapshot, and `head_and_size_agree_with_going_through_the_whole_history` applies every record to a decoded snapshot too, and compares the two states.
One `Retain` still visits every segment that the head passes in that round, but no segment is passed twice.

A second review found the same fault in a new record, the one that [forgets old segments](65-old-segments.md#attempt-to-break-it). It made no other attack.
