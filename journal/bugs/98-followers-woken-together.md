# Bug 98: one write wakes every follower of a segment, and all go ahead of other clients

## How it showed

In the simulator, 5,000 subscriptions waited at a segment's tail for keys that had no events, and one event of 512 KiB came. All 5,000 had searched it before another stream's write was acknowledged.
A client that may only read can have tens of thousands of subscriptions, and each may search 2 MiB for one write.

## Cause

A reader at the tail takes no turns, and nor does any read of under 16 KiB. Nothing bounded how many did so at once.

## Fix

Each time that one of its tails moves, a container allows 16 MiB of reads that take no turn, each counting as 16 KiB at least. Further ones wait in their stream's line, like readers that catch up.

## Tests

`a_write_does_not_wait_for_each_of_the_followers_that_another_streams_event_has_woken`, in `cargo test -p anabranch-fuzz --test fuzz costs::`. Now 32 are served before the write, or 1,223 if the event is small.

## Cost

If one entry of a container's log has over 1,024 followers, or they read over 16 MiB of it, the rest are served a little later. So are other streams' followers in that container meanwhile. That was not measured.

Each follower is still woken once, to join the line. How long that takes with the most subscriptions that a host allows was not measured.

## What failed on the way

Nothing.

## Attempt to break it

An independent review only read it, and found nothing.
