# Bug 41: a relay made one stream's appends wait for another's

## How it showed

With no controller, a new stream's first append rightly waited. Other clients' appends to an open stream, relayed in the same call, waited with it.

## Cause

A relay put all that it had gathered for a container into one call, and a call is answered only when all of its appends are. The waiting appends also filled the lane, which then turned everyone away.

## Fix

Appends are still gathered by container, and leave at the same moment, but as one call for each client and segment. Those wait for the same things, so none holds up another, whether it waits for an opening or for the throttle.
A full lane turns away only a client and segment that has more than its even share (`host/src/relay/backlog.rs`). A lane's limit is at most 8 MB.
The owner goes on reading a relay's connection however many of its appends wait, since the container and the lobby limit those themselves.

## Tests

`cargo test -p anabranch-sim --test sim shared_relay` has the reproduction, and `relayed_appends_go_on_while_another_stream_has_filled_the_relays_lane`, which fails without the shares.

## Cost

A relay makes more and smaller calls, in as many packets as before. Full lanes may hold four times what they did, which is an eighth of `--memory`. Relayed appends keep their order within a segment, and no longer across a stream, which nothing relied on.

## What failed on the way

Nothing.

## Attempt to break it

An independent review broke it, with security and without. Each segment's first append is within its share, so a waiting stream with 100 segments in one container put over 64 MB into the lane.
The owner then stopped reading the relay's connection, and another client's append had no answer in 20 s. A relay's appends no longer count towards that limit.
`relayed_appends_go_on_while_a_hundred_segments_of_another_stream_each_have_a_large_append_waiting` fails without that. A later review found that enough of them, at several owners, still got others turned away: [bug 127](127-relay-overdraft.md).
Up to 40,000 empty appends to as many as 341 waiting segments held up no one.
