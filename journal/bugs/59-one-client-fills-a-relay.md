# Bug 59: one client could fill a relay's lane to any container

## How it showed

A client sent calls of 4,096 empty appends that named another's container. Over half of the other client's relayed writes were turned away meanwhile.

## Cause

A relay's lane had no share for each client.

## Fix

It is the fix of [bug 41](41-relay-couples-streams.md). A full lane is shared evenly among its clients, and a client's share among its segments. A client that names very many segments is bounded over all lanes together.

## Tests

`one_client_cannot_fill_a_relays_lane_to_a_container`, in `cargo test -p anabranch-cli --test cli hostile::`, and the unit tests of `host/src/relay/backlog.rs`, which count bytes.

## Cost

See bug 41.

## What failed on the way

Nothing.

## Attempt to break it

An independent review stalled another client's relayed appends with one large append to each of many segments. See [bug 41](41-relay-couples-streams.md#attempt-to-break-it) for that and its repair.
