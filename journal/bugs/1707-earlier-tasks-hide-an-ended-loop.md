# Bug 1707: a Python stage with a task for each event committed past unhandled payments

## How it showed

`test_unruly.py` lost events in 7 of 120 runs under load. Without load or faults, a stage that started a task for each event of `list(batch)`, and caught an error around that loop, lost 1,539 of 4,995 payments.

## Cause

It is a form of [bug 478](478-loop-over-a-copy.md). The tasks that had been started looked at their events after the error, and the tracer took that for the stage going on to the others.

## Fix

[A stage writes only until its loop over the batch ends, or says when each batch is finished](../only-the-programs-calls.md).

## Tests

This form is one of the cases of `test_output_after_the_loop_over_a_batch_stops_the_stage_at_once`.
