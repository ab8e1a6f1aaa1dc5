# Bug 481: a worker left with success though lost timers had not fired again

## How it showed

An independent test of stages found it. After a pause, `stop()` raised no error with only 5 to 92 of 100 fired timers committed.

## Cause

What a lost commit left owing was only a position, which timers do not move.

## Fix

The timers of a lost commit are owed until they are committed (`worker/owed.rs`). If any are left when the worker leaves, the changelog tells whether they have since been cancelled, or have fired elsewhere. Remembering only the latest time was rejected, since it cannot tell either.

## Tests

`leaving_succeeds_only_if_lost_timers_have_all_fired_again`.

## Cost

A transaction keeps a copy of its fired timers. A worker that leaves while it owes any reads the whole changelog once.
