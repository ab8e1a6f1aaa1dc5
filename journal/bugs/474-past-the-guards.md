# Bug 474: late writes, `abandon` and ignored timers got past the guards on unfinished work

## How it showed

An independent test of the Rust client found it. Writes from another branch of a `select!` were accepted, and a crash lost those still to come. `abandon` committed past a batch that was never begun. With `finish_batch`, 100 timers that the stage never saw were committed as fired.

## Cause

The guard on late writes ended at the first poll of `step`. `abandon` finished the batch on the stage's behalf. `finish_batch` did not ask whether timers had had a loop.

## Fix

One enum says what a call belongs to, and waiting for input is one of its states. Nothing finishes a batch on the stage's behalf. Timers without a loop stay unfinished, and the next call says so.

## Tests

`a_late_write_is_refused_though_a_cancelled_call_came_between`, `abandoning_a_batch_that_was_never_begun_moves_no_position`, `finishing_a_batch_does_not_pass_over_timers_that_had_no_loop`.

## Cost

A heartbeat from another branch cannot be told from late output, so it needs `explicit_finish`.
