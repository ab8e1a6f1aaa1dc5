# Bug 711: a replay is uncounted though nothing failed

An independent test of the clients found it in release 0.2.0, on real processes.

## How it showed

After 11 other openings of its name, a replay was `uncounted`, or got a 504, with no fault.

## Cause

The first `Fenced` answer puts all lanes in doubt.

## Fix

A fenced writer sends no more, but keeps its lanes and heeds their answers until its next term begins. It does not wait for them, so a takeover is no slower.

## Test

`a_replay_after_many_other_openings_is_counted_exactly_if_nothing_fails`.

## Cost

None. An answer that takes longer than the whole takeover still counts as lost.
