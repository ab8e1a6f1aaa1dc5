# Bug 33: with racks over 10 ms apart, no takeover ended

## How it showed

With three racks of three log servers, 12 ms apart, a takeover waited for ever for "log servers on 2 machines".

## Cause

A survey ended once enough servers had answered. The three in the owner's own rack answered first, and they count as one machine.

## Fix

A survey counts machines. That holds for those of a takeover, of its copies and of a roll alike.

## Tests

`cargo test -p anabranch-sim --test log_hazards racks::a_takeover`

## Cost

A takeover waits for a round trip to the other racks, which it needs anyway. No format or protocol changed.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read the change and its callers, and found nothing. It ran only the existing tests.
