# Bug 1183: one slow transaction let state be cleared for a time that retention had passed

## How it showed

An independent check of the promises found it. A transaction was open for 8 s, and a reset to a time within those succeeded. The stage got 100 of 200 events, and a count of 2 became 1. A new group had the same check.
It also found that a join could be reset to no time at all, once one quiet source had wholly expired.

## Cause

The fix of bug 568 took any kept earlier event as proof. But a transaction's events are timed when they are written, and stored at its commit.

## Fix

The time must be later than the cut that has become the head, since all that has expired was stored before that.
A reset is still refused if only later events are kept, in case a writer dates them ahead. A source that keeps none passes.

That alone refused every time in a stream that is filled from history, as an older test showed. So the old check stays for times from before the stream was made.

Both checks still missed an expired event that was dated ahead, or was out of order in such a history. So a container now reports the latest time of its events with each length that it measures or seals.
The controller keeps the latest with each of retention's cuts, and a time must be later than the head's. A backup's catalog precedes its cut, so a restore takes the times from the backup's index.

Noting the times as a container truncates would have needed no change to the controller. But its index has one time for at least 256 KiB, so a quiet stream's kept events would have got every time refused.

## Tests

`a_new_group_is_refused_the_time_of_an_expired_event_whenever_that_was_stored`, `a_slow_transaction_does_not_hide_that_retention_has_passed_a_time`, `a_join_is_reset_to_a_time_after_a_source_that_has_wholly_expired`.

## Cost

Once a stream has lost any event, more times are refused: those of events that were dated long before they were stored, and all while a controller of release 0.2.0 leads.
The head's time is worked out from uptime, so it is too late by as long as no controller has led since. The time's position can be given in each case.
One expired event that was dated far ahead has every earlier time refused for good.

The controller's log and the protocol have new fields. Each of retention's cuts takes up to 9 more bytes, which no quota counts.
Cuts and seals from before an upgrade from 0.2.0 was finalised have no times. Only the first two checks cover their events.

`a_group_is_refused_the_time_of_an_event_that_expired_after_a_restore` passes without the times from the backup's index, so no test needs that step yet.

The first two checks have since [been deleted](../whole-or-refused.md), and a stream from before 0.3.0 refuses every time once it has lost events. The head's time is no longer sent, so 0.3.0's clients refuse too.
