# Bug 46: `wait_until_readable` never returned for a forgotten transaction

## How it showed

A client that waited for a transaction eleven minutes after its commit asked the controller again for ever.

## Cause

The controller's "forgotten" is of the unknown kind. A call that only reads turned that into "not applied" before it was judged whether to try again.

## Fix

Every call that only reads now ends at "forgotten". Such a call is promised never to be unknown, so it is refused, with a message that says that the transaction may have taken effect.

## Tests

`cargo test --workspace --test client forgotten_transaction`

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read the change, which is in the retry loop that all queries share, and ran its tests. It found nothing.

A later review ran 1,000 transactions in the simulator, each with 16 random calls, some cancelled, under short deadlines, lost answers, delays and outages. A third of them were asked again after 700 s.
`wait_until_readable` was among the calls, and every call ended.
