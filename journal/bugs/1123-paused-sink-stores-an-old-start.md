# Bug 1123: a paused worker of a sink filled empty rows with an old start

## How it showed

An independent test of groups left the lead, and a simulated one confirmed it. A sink's group had started at the tail, and its worker was paused between `ready` and `advance`.
The group was deleted, and made anew at the head. The worker woke and stored the old start, so the new sink skipped every earlier event. A pause across a reset did no harm.

## Cause

The rows are a sink's only fence, and empty rows match any worker.

## Fix

A worker uses the start that it has looked up only while it cannot have timed out, by when it sent its last answered poll. A group with members can be neither deleted nor reset. Otherwise it leaves the rows empty, and asks the controller.

## Tests

`a_worker_that_was_paused_while_its_group_was_made_anew_does_not_store_the_old_start` and `a_worker_that_was_paused_across_a_reset_fills_emptied_rows_from_the_start`.

## Cost

One more call after a pause. The rule needs the worker's clock to run during the pause, as it does under `SIGSTOP`, but may not while a machine is suspended.
