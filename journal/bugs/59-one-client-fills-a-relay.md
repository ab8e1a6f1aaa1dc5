# Bug 59: one client can fill a relay's lane to any container

This bug is **open**. No fix has been tried yet.

## How it showed

A client sent calls of 4,096 empty appends that named another's container. Over half of the other client's relayed writes were turned away meanwhile.

## Cause

A relay's lane has no share for each client.

## Fix

To try: count what each client holds in a lane, and turn away only one that has its share.

## Tests

Expected to fail: `one_client_cannot_fill_a_relays_lane_to_a_container` in `cargo test -p anabranch-cli --test hostile -- --test-threads 1`. Its outcome depends on the machine, so it may pass, and CI accepts only that or the known failure.
