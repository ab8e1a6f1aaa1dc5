# Bug 53: small HTTP batches make a host take gigabytes

This bug is **open**. No fix has been tried yet.

## How it showed

A token that could only monitor sent 16 MB of batches of tiny events with one long key. The host took 2.3 GB.

## Cause

Only the bytes that arrive are charged, though each event gets its own copy of the key. Rights are checked after the body has been parsed.

## Fix

To try: check rights first, and charge each event's encoded size.

## Tests

Expected to fail: `batches_of_tiny_events_that_share_a_long_key_leave_a_host_bounded` in `cargo test -p anabranch-cli --test hostile -- --test-threads 1`. Its outcome depends on the machine, so it may pass, and CI accepts only that or the known failure.
