# Bug 473: a write after a lost overlapped commit was committed without its position

## How it showed

An independent test of the Rust client found it. A stage answered `Aborted` by writing its total again. The third try committed, the input came again, and 200 cents were booked as 300.

## Cause

The guard asked whether the open work had input, which after an overlapped commit is the empty work that followed it. The first poll of `step` also dropped the guard.

## Fix

A commit carries its own input. Once that is lost, every call is given up until the worker gives its next batch.

## Tests

`a_stage_that_writes_again_for_a_failed_commit_in_flight_repeats_no_output`, `a_cancelled_step_does_not_let_aborted_input_be_written_for`.

## Cost

After an abort that the stage was told of, heartbeats are given up too until the next batch.
