# Bug 72: a transaction that has been called aborted is still open

**This bug is open.**

## How it showed

`anabranch-audit scenarios applications --security on --seed 3` broke `OneOutcome` twice. A client with a short `write_deadline` was told that its transaction
had been aborted, and its process ended. Another client asked for the outcome 16 s later in one case and 30 s later in the other, and was told "open".
Neither transaction committed. Promise T8 says that commits, aborts and enquiries all agree. The audit's storms have the same clients and the same rule, so they can fail for this too.

## Cause

The fix of [bug 20](20-try-again-for-ever.md) reports `Aborted` on the client's own word, and tells the controller in the background. Until that call arrives, or the transaction
times out, the controller says that it is open.

## Fix

None yet. The client could say "aborted" only once the controller has said so, and until then refuse with an error that says that the transaction cannot commit.

## Tests

`cargo test --workspace --test edges has_been_called_aborted` is expected to fail.

## Cost

None yet.

## What failed on the way

Nothing has been tried.

## Attempt to break it

Not yet made.
