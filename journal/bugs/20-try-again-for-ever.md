# Bug 20: a transaction that could never commit said "try again" for ever

## How it showed

With a `write_deadline`, an outage outlasted it during a flush. Every later call gave the same "not applied; try again", though the events had been dropped.

## Cause

The cause for which the events were dropped was kept, and given as the error of every later call.

## Fix

The participant will never hand in a receipt, so the transaction cannot commit. The client aborts it, with the new reason `WriteDeadline`, and logs the cause. Until the controller has confirmed that, the error is `GivenUp`, which is a refusal too.
The same holds if a host says that the transaction has ended, and the controller cannot be asked why within the deadline.

## Tests

`cargo test --workspace --test client can_never_succeed`, and `a_transaction_is_called_aborted_only_once_the_store_would_say_so_too`.

## Cost

The call may take a second deadline to tell the controller. `AbortReason` and `Error` each have a new variant, which changes the fingerprints of the protocol and of the controller's records. The command exits with 1 in this case, where it exited with 3.

## What failed on the way

The first fix said "aborted" at once, and told the controller in the background. `anabranch-audit scenarios applications` found that the outcome could then still be "open".

## Attempt to break it

An independent review read the paths by which a transaction is given up, and ran the existing tests. It found nothing beyond [bug 72](72-aborted-and-then-open.md).

A later review ran 1,000 transactions in the simulator, each with 16 random calls, some cancelled, under short deadlines, lost answers, delays and outages. A third of them were asked again after 700 s.
Once the faults had ended, no commit went on saying "try again".
