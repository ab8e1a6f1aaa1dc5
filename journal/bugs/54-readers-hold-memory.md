# Bug 54: lingering readers and slow HTTP followers take gigabytes

## How it showed

A host with 200 MB of `--memory` took over 1 GB for 500 readers that lingered, and as much for 16 slow HTTP followers of a wide stream. A follower that was behind got 51 MB of events after its token was revoked.

## Cause

A subscription kept its last delivery, and with it a whole buffer of the log, while it lingered. The gateway's reader holds a delivery for every segment, which nothing counts. Nothing closes an HTTP connection when its token is revoked.

## Fix

A subscription now drops its delivery before it lingers.

The gateway's reader asks for a *preview* of each delivery, which has its size and no events, and fetches it only once it has room. The room goes back when the last of those events is dropped.
A reader has 256 KiB of its own. Larger deliveries share 128 MiB, of which one client gets 32 MiB. Pages are turned into JSON only as they are sent, since that can take six times an event's size.

A follower gets no event once the host knows of its token's revocation. Two seconds later its connection is closed, as is any other with an unsent answer for that token.

## Tests

`readers_that_linger_keep_no_memory_at_a_host`, in `cargo test -p anabranch-cli --test cli one_client::`.

`slow_followers_of_many_segments_with_large_events_leave_a_host_bounded` and `a_follower_that_is_behind_gets_nothing_more_once_its_token_is_revoked` in `cargo test -p anabranch-cli --test cli hostile::`. In the first, a host now peaks at 74 MB.
`deaf_followers_hold_no_event_for_each_segment` and `deaf_followers_hold_no_large_event_as_json`, in `cargo test -p anabranch-fuzz --test fuzz costs::`, count allocated bytes.

## Cost

The protocol has changed: `Subscribe` has a field `preview`. Each delivery to an HTTP reader takes one more round trip and one more copy, and its host gathers it twice. That was not measured. Other readers are as they were.
Slow followers of large events can make the same client's other readers of large events wait, or without security anyone's. A page of over 64 KiB has no `Content-Length`.

## What failed on the way

Nothing.

## Attempt to break it

An independent review only read the fix for lingering readers, and found nothing. All that outlives a delivery holds offsets, and no bytes.
A subscription does still hold its next delivery while it pauses to spread a burst of commits. That is [bug 86](86-deliveries-uncounted.md).

A later review ran six HTTP readers on each of 30 seeds, beside events of up to 1 MB, scales to as many as 300 segments, and restarts of a host. They followed or paged, some slowly, and resumed from their positions at random.
Each got every event once, and in its key's order. It did not measure memory, or revoke a token.
