# Bug 72: a transaction that had been called aborted was still open

## How it showed

`anabranch-audit scenarios applications --security on --seed 3` broke `OneOutcome` twice. A client with a short `write_deadline` was told that its transaction
had been aborted, and its process ended. Another client asked for the outcome 16 s later in one case and 30 s later in the other, and was told "open".
Neither transaction committed. Promise T8 says that commits, aborts and enquiries all agree.

## Cause

The first fix of [bug 20](20-try-again-for-ever.md) reported `Aborted` on the client's own word, and told the controller in the background. Until that call arrived, or the transaction
timed out, the controller said that it was open. An `abort` that had failed had the same fault: later calls said `Aborted`.

## Fix

The client says `Aborted` only once the controller has taken the abort. Until then each call tries to tell it, and fails with `GivenUp`, a refusal that says that the transaction can never commit but may still be called open.

## Tests

`cargo test --workspace --test client called_aborted`

## Cost

A call may take a second deadline to tell the controller. `Error` has a new variant, which changes the protocol.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read each place where the client says `Aborted`. All follow an answer of the controller. The simulator records `GivenUp` as an abort, so it fails if such a transaction commits, which is as strict as the error's promise.
The audit's worker goes on after it, as after an abort.
