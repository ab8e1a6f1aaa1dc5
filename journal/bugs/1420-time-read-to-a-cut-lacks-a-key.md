# Bug 1420: a read from a time up to a cut leaves out keys of a compacted stream

An independent check of the promises found it, on real processes.

## How it showed

A transfer committed, a cut was taken, and the debit's key was written again. After the next pass, a read from an earlier time up to that cut gave only the credit, with no error.

## Cause

A reader learns that a pass has overtaken its cut when it meets a later event in the base. But a time is looked for among the kept events, so the debit's keys started past the cut, and nothing was read for them.

## Fix

A reader from a time, or from a time's position in a base, now makes the same check for the keys that start at or past its cut. One that reads up to the present goes on to the base's end instead.

## Test

`a_read_from_a_time_up_to_a_cut_that_compaction_has_passed_never_leaves_a_key_out_in_silence`

## Cost

Every read that starts past its end, for some keys, asks the controller once more. As from the head, any later event in the base refuses the read, even one that has replaced nothing.

## A time's position

An independent test of this fix found that a time's position was not checked if the base had no event of that time or later. It then lies in the live segments, and looks like any other position.
That happens when the replacing event is dated before the time, as a slow transaction's is. So the check [no longer asks how a start was made](../whole-or-refused.md).
`a_times_position_leaves_out_no_key_that_an_event_of_an_earlier_time_has_replaced` and `a_read_from_any_time_up_to_any_cut_is_whole_or_refused` test that.
