# Bug 53: small HTTP batches make a host take gigabytes

## How it showed

A token that could only monitor sent 16 MB of batches of tiny events with one long key. The host took 2.3 GB.

## Cause

Only the bytes that arrive are charged, though each event gets its own copy of the key. Rights are checked after the body has been parsed.

## Fix

The gateway checks the token's right before it keeps a body or parses a position. A batch is charged for its encoded events, with 384 bytes for each, as they are made.
One that would take over 16 MiB is refused with 413, since it could never fit. A body without events may have 64 KiB.

## Tests

`batches_of_tiny_events_that_share_a_long_key_leave_a_host_bounded` and `a_request_without_the_right_is_refused_before_its_body_or_its_position_is_parsed` in `cargo test -p anabranch-cli --test cli hostile::`. In the first, a host now peaks at 41 MB.
`batches_of_tiny_events_are_charged_for_the_key_that_each_takes_from_the_query`, in `cargo test -p anabranch-fuzz --test fuzz costs::`, counts allocated bytes.

## Cost

A client can have four batches of 10,000 tiny events under way at a host, and is told to try further ones again. While a body is being parsed it is held beside its events, so for that moment a request holds up to twice its charge.

## What failed on the way

Nothing.

## Attempt to break it

An independent review found that the same batches, under many names, still made a host keep gigabytes after they had been answered. That is [bug 121](121-idle-http-writers.md).
