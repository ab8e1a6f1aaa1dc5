# Bug 86: subscriptions hold deliveries that nothing counts

## How it showed

An independent review suspected it from reading. In the simulator, 4,000 subscriptions that picked a few keys out of a segment took 262 MiB. 5,000 that paused to spread a commit took 160 MiB within a quarter of a second. Both grow with the number of subscriptions.

## Cause

A delivery was charged to its connection only once it was queued there. Before that a subscription holds it while it waits for its next turn to search, and for up to 4 s while it spreads a commit.

## Fix

Such deliveries share an eighth of `--memory`, or 64 MiB if that is more. Beyond that a subscription gathers only 16 KiB at a time, and does not pause. None waits for this room, so none can be stopped by another.

## Tests

`thousands_of_subscriptions_that_pick_out_keys_hold_little_while_they_search` and `thousands_of_subscriptions_hold_little_while_they_spread_a_commit`, in `cargo test -p anabranch-fuzz --test fuzz costs::`,
count the bytes that the whole simulated cluster allocates, now 30 and 83 MiB. Both fail without the fix.

## Cost

The room is not divided among clients. While one fills it, all readers at that host get smaller deliveries, and commits are not spread.

## What failed on the way

Nothing.

## Attempt to break it

An independent review only read it. One client can fill the room, as "Cost" says, but no one waits for it.
