# Bug 127: appends that wait at many owners make a relay turn away other streams'

This is fixed for small appends, and open for large ones. Nothing is lost.

## How it showed

An independent review attacked the repair of [bug 41](41-relay-couples-streams.md) in the simulator, with five hosts of 100 MB and no controller. Appends of 750 KB to a new stream's 40 segments went through one relay, and rightly waited.
An append to an open stream, through the same relay, was then turned away.

## Cause

Each owner holds at most about a 32nd of its memory for a waiting stream, but the relay counts what all of them hold. Once one client has a sixteenth of the relay's memory there, its full lanes take nothing more from that client.
Without security all callers are one client.

## Fix

Appends of under 16 KB also have an allowance that large ones cannot use up (`relay/backlog.rs`).

## What is open

A larger append is still turned away, and so is a small one once the client's small ones that wait take a 64th of the memory too. The relay does not know a segment's stream, so it cannot tell a new append that will be served from one more that will wait.
No fix for that was tried. Owners could say which appends must wait, so that the relay can answer those and stop counting them.

## Tests

In `containers`: `small_relayed_appends_go_on_while_another_streams_large_ones_wait_at_many_owners` fails without the fix. `large_relayed_appends_go_on_while_another_streams_large_ones_wait_at_many_owners` is expected to fail.

## Cost

A relay may hold a further 32nd of `--memory`.

## Attempt to break it

An independent review only read the fix. Each append is taken off the count with the size that it was added with. It found nothing beyond what is open.
