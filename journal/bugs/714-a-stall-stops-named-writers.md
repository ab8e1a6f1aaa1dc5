# Bug 714: one stall stops named writers for good

An independent test of the clients found it in release 0.2.0, on real processes.

## How it showed

One stall stopped 7 to 9 of 60 named writers for good.

## Cause

`require_room_to_grow` gives a final refusal for a shortage that passes.

## Fix

No append is refused for the sake of recent numbers. If there is no room for them, they all become old numbers, which are just as exact and are paged out.
They give way at half of the limit, so that a term can still enlist its containers. Making the append wait was rejected: the room comes free only when its writer's oldest event is stored, which may be in that append.

## Test

`a_short_stall_stops_no_named_writer_in_a_container_that_has_room_for_their_names`. It lowers the container's limit, so that ten writers are enough.

## Cost

A replay after such a burst must look its numbers up, which may need long-term storage. A field of the append's record has a third value, so the fix begins when an upgrade is finalised.
