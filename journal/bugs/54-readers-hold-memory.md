# Bug 54: lingering readers and slow HTTP followers take gigabytes

Lingering readers are fixed. The two cases of HTTP followers are **open**, and no fix of those has been tried yet.

## How it showed

A host with 200 MB of `--memory` took over 1 GB for 500 readers that lingered, and as much for 16 slow HTTP followers of a wide stream. A follower that was behind got 51 MB of events after its token was revoked.

## Cause

A subscription kept its last delivery, and with it a whole buffer of the log, while it lingered. The gateway's reader holds a delivery for every segment, which nothing counts. Nothing closes an HTTP connection when its token is revoked.

## Fix

A subscription now drops its delivery before it lingers. That costs nothing.

To try for the rest: charge a follower's deliveries to a quota, and close its connection at a revocation.

## Tests

`readers_that_linger_keep_no_memory_at_a_host`, in `cargo test -p anabranch-cli --test one_client`, shows the part that is fixed.

Expected to fail: `slow_followers_of_many_segments_with_large_events_leave_a_host_bounded` and `a_follower_that_is_behind_gets_nothing_more_once_its_token_is_revoked` in `cargo test -p anabranch-cli --test hostile -- --test-threads 1`.

## Attempt to break it

An independent review only read the fix for lingering readers, and found nothing. All that outlives a delivery holds offsets, and no bytes.
A subscription does still hold its next delivery while it pauses to spread a burst of commits. That was not measured.
