# Bug 33: with racks over 10 ms apart, no takeover ended

## How it showed

With three racks of three log servers, 12 ms apart, a takeover waited for ever for "log servers on 2 machines".

## Cause

A survey ended once enough servers had answered. The three in the owner's own rack answered first, and they count as one machine.

## Fix

A survey counts machines. That holds for those of a takeover, of its copies and of a roll alike.

## Tests

`cargo test -p anabranch-sim --test sim log_hazards::racks::a_takeover`

## Cost

A takeover waits for a round trip to the other racks, which it needs anyway. No format or protocol changed.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read the change and its callers, and found nothing. It ran only the existing tests.

A later review ran 30 seeds with three or five racks up to 120 ms away, and four takeovers each, between which a rack lost power. Every takeover and append ended. One read failed once, and succeeded when it was repeated.
It found the same fault in a takeover's copies: see [bug 89](89-takeover-copies-to-the-same-servers.md).
