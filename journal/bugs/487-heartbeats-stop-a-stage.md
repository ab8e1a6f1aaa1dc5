# Bug 487: heartbeats stopped a stage at a hand-over, or after an abort

## How it showed

An independent test of workers found it. With a heartbeat every 1 ms, nothing was read once a second worker joined. After a pause, the stage was told many times that it was not getting on.

## Cause

A write during a commit opened new work. Keys were released only without work, so that was committed at once, and the next heartbeat came meanwhile. Likewise each abort gave up the next heartbeat, which needed another abort.

## Fix

Work without input no longer holds the worker up. While it commits or its keys are changing, such writes wait in memory and begin no transaction. Keys can be released beside that work, and if it followed lost work it is dropped with no call to the store. It is due only at the first tick after the commit. A change to a key that is about to be released is refused, as it would be a moment later.

Making the write wait for the commit was rejected: one task that drives two workers of a shared transaction would wait for itself.

## Tests

`heartbeats_do_not_stop_a_hand_over`, `heartbeats_that_change_state_do_not_stop_a_hand_over`, `heartbeats_do_not_stop_a_worker_whose_commit_was_lost`.

## Cost

Up to 1 MiB of memory for a worker. Beyond that a transaction is begun as before, so a stage that writes so much without input during every commit can still delay a hand-over.
