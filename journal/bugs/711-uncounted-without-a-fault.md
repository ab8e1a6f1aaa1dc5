# Bug 711: a replay is uncounted though nothing failed

It is open. An independent test of the clients found it in release 0.2.0, on real processes.

## How it showed

After 11 other openings of its name, a replay was `uncounted`, or got a 504, with no fault.

## Cause, by reading

The first `Fenced` answer puts all lanes in doubt.

## Test

`a_replay_after_many_other_openings_is_counted_exactly_if_nothing_fails`, in `sim/tests/pipeline/many_openings.rs`, is expected to fail.
