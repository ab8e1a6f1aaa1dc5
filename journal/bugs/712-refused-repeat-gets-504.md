# Bug 712: each repeat of a refused batch got a 504

## How it showed

An independent test of the clients sent a batch with an event too large for logs of 32 MB.

## Cause

The gateway counted skipped events as stored by this request, and so called the refusal an unknown outcome.

## Fix

It leaves them out, so a repeat gets the 413. The first try can still store the events before the large one, and says so with a final 504, since only the container knows that limit.

## Tests

`the_repeat_of_a_batch_with_an_event_beyond_the_budget_is_refused`.

## Cost

None.
