# Bug 714: one stall stops named writers for good

It is open. An independent test of the clients found it in release 0.2.0, on real processes.

## How it showed

One stall stopped 7 to 9 of 60 named writers for good.

## Cause, by reading

`require_room_to_grow` gives a final refusal for a shortage that passes.

## Test

`a_short_stall_stops_no_named_writer_in_a_container_that_has_room_for_their_names`, in `sim/tests/pipeline/many_openings.rs`, is expected to fail.
It lowers the container's limit, so that ten writers are enough.
