# Bug 1363: one worker's aborts stalled all who shared its transactions

## How it showed

A review of changed tests found that the unruly application needed over 60 s to catch up with `CommitMode::Stage`. Its workers waited 58 s for a shared transaction, and then took a few events a round.

## Cause

An `abort` that was cancelled before it was sent was forgotten at the worker's next step. That worker stayed a participant, and a live member, so the commit waited for it.

Each worker also took another's abort as a sign that its own transactions were too large. After two it began again from about one event, and doubled that once a round.

## Fix

An abort that the stage does not repeat goes on in the background. A worker whose own work was complete takes no less after a shared transaction is aborted on request.

## Tests

`a_cancelled_abort_does_not_hold_up_a_shared_transaction` and `others_aborts_of_a_shared_transaction_do_not_slow_a_worker`. The unruly application has its 60 s again. With only the first fix, it missed them at one seed in 25.

## Cost

One more call for each cancelled abort. A worker whose own work fails twice in a row still starts small.
