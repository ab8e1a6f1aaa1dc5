# Bug 56: a flood of `OpenStream` takes gigabytes in the controller

This bug is **open**. No fix has been tried yet.

## How it showed

One client opened a stream of 4,096 segments 30,000 times. The controller took about 1 GB, and was sometimes deposed.

## Cause

Each reply is a whole map, and is charged to no one. A charge also ends when a reply is queued, and not when it is sent.

## Fix

To try: charge these replies until they are sent, and encode each map once.

## Tests

Expected to fail: `a_flood_of_openings_leaves_the_controller_bounded` in `cargo test -p anabranch-cli --test hostile -- --test-threads 1`. Its outcome depends on the machine, so it may pass, and CI accepts only that or the known failure. The fix needs a test that counts the bytes held.
