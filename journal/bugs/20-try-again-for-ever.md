# Bug 20: a transaction that could never commit said "try again" for ever

## How it showed

With a `write_deadline`, an outage outlasted it during a flush. Every later call gave the same "not applied; try again", though the events had been dropped.

## Cause

The cause for which the events were dropped was kept, and given as the error of every later call.

## Fix

The participant will never hand in a receipt, so the transaction cannot commit. It is now reported as aborted, with the new reason `WriteDeadline`, and the cause is logged. The controller is told in the background.
The same holds if a host says that the transaction has ended, and the controller cannot be asked why within the deadline.

## Tests

`cargo test --workspace --test edges can_never_succeed`

## Cost

`AbortReason` has a new variant, which changes the fingerprints of the protocol and of the controller's records. The command exits with 1 in this case, where it exited with 3.

## What failed on the way

Nothing.

## Attempt to break it

Not yet made.
