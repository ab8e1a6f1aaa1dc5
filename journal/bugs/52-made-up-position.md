# Bug 52: a made-up position gets hosts declared down

## How it showed

A token that could only read sent 16 HTTP reads from a position of 4,500 places. The host fell silent, and lost its container.

## Cause

The gateway accepts any number of places, and a reader's planning takes their square, on the host's one thread.

## Fix

- A reader plans in time that is linear in its places, and does not plan again when a leg ends that no other waits for.
- A read counts against `http-readers` once for every 256 places, also when a scale adds them later.
- A gateway's reader with many places pauses longer between tries. Otherwise places in a container that does not exist would each be tried ten times a second.
- HTTP connections share a slice of a millisecond, after which the node sees to its own work (`platform/src/time_slices.rs`).

## Tests

`reads_from_a_position_of_thousands_of_places_do_not_get_a_host_replaced` in `cargo test -p anabranch-cli --test cli hostile::`. These count work, and not time:
`a_hundred_thousand_places_in_one_segment_are_planned_without_comparing_each_with_all` in `cargo test -p anabranch-client --lib`, `cargo test -p anabranch-platform time_slices`, and in `cargo test -p anabranch-fuzz --test fuzz costs::`,
`a_position_of_thousands_of_places_counts_as_many_readers`, `places_in_a_container_that_does_not_exist_are_not_all_tried_ten_times_a_second` and `a_follower_whose_stream_outgrows_the_room_for_readers_is_told_to_try_again_and_misses_nothing`.

## Cost

With the default quota, a client can have only one reader of a stream of 4,096 segments at each host. After a failure that changes no route, such a reader may pause for up to 13 s, and one of 64 segments for 0.3 s.

## What failed on the way

Bounding the places by the stream's present segments was dropped. A true position can lie in an earlier and wider epoch, or come from a group with more members than segments.
A reader still plans once for each segment whose successors it meets, so passing a scale of n segments takes n squared steps, in n separate turns.

## Attempt to break it

An independent review ran HTTP readers across scales to 300 segments, as told under [bug 54](54-readers-hold-memory.md#attempt-to-break-it), and found nothing. It made up no position.
