# Bug 52: a made-up position gets hosts declared down

This bug is **open**. No fix has been tried yet.

## How it showed

A token that could only read sent 16 HTTP reads from a position of 4,500 places. The host fell silent, and lost its container.

## Cause

The gateway accepts any number of places, and a reader's planning takes their square, on the host's one thread.

## Fix

To try: bound the places by the stream's real segments, count them against the quota of readers, and plan in linear time.

## Tests

Expected to fail: `reads_from_a_position_of_thousands_of_places_do_not_get_a_host_replaced` in `cargo test -p anabranch-cli --test hostile -- --test-threads 1`. Its outcome depends on the machine, so it may pass, and CI accepts only that or the known failure.
