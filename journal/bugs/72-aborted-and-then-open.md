# Bug 72: a transaction that has been called aborted is still open

## How it showed

`anabranch-audit scenarios applications --security on --seed 3` broke `OneOutcome` twice. A client with a short `write_deadline` was told that its transaction
had been aborted, and its process ended. Another client asked for the outcome 16 s later in one case and 30 s later in the other, and was told "open".
Neither transaction committed. Promise T8 says that commits, aborts and enquiries all agree. A storm and six more runs of scenarios failed in the same way.

## Cause

The fix of [bug 20](20-try-again-for-ever.md) at first reported `Aborted` on the client's own word, and told the controller in the background. Until that call arrived, or the transaction
timed out, the controller said that it was open.

## Fix

The client says "aborted" only once the controller agrees. Until then its error is `GivenUp`, a refusal which says that the transaction can never commit.

## Tests

`cargo test --workspace --test edges called_aborted`

## Cost

It is recorded with bug 20.

## What failed on the way

Nothing.

## Attempt to break it

Not yet made.
