# Bug 38: a datagram that was answered "not the owner" was sent to the same place for ever

## How it showed

A terminal waited for ever in three cases: its owner was cut off and no other host could be watched by datagram; its owner's IP address had passed to another host; or the only host that it still knew had later routes that did not fit in an answer.

## Cause

"Not the owner" counted as a good answer, so no connection was ever tried, and the owner's name was never looked up again.

## Fix

Such answers now count as failures for the search of bug 37, which asks every known address by a connection, the owner's too. At each step of it the owner's name is looked up again.

## Tests

`cargo test --workspace --test client a_terminal`

## Cost

As for bug 37.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read the change and ran its tests. It found nothing.

A later review ran the test of changed IP addresses with seven other ways of dealing them out, some to nobody. The terminal wrote each time. The other two cases were not varied.
