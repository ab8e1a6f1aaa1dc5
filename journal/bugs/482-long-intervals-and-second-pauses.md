# Bug 482: a `commit_every` above the timeout never committed, and a second pause ended a worker

## How it showed

An independent test of stages found both. A stage that shared its transactions committed none of 4,500 payments in ten intervals. A worker that was paused again while it rejoined ended with an unknown outcome.

## Cause

Nothing renewed a transaction before its tick. A rejoin gave up if its new membership had timed out before it heard.

## Fix

A worker that is asking for input has not hung, so it renews its transaction if the tick is further off than half the timeout. Refusing such settings was rejected, since programs use a long interval to commit only when they stop. A rejoin tries again, and the controller refuses it if the name was really taken.

## Tests

`a_worker_that_waits_longer_than_its_timeout_for_a_tick_loses_no_transaction`, `a_worker_that_times_out_again_while_it_rejoins_tries_once_more`.

## Cost

Two calls in each half of the timeout, for such workers only. The default settings make none.
