# Bug 87: one stream's subscriptions make every other reader wait

## How it showed

By going through [every call](../cheap-requests.md). In the simulator, one client made 5,000 subscriptions to its own stream. A reader of another stream finished only after all of them had been served.
When their events were in long-term storage, it got its first event after 3,569 blocks had been fetched.

## Cause

Reads take turns at a host's thread, and at a container's fetches from storage. Both queues were first come, first served, so a client's share was its number of subscriptions. The pulls of commits wait in the same queues.

## Fix

Only 16 of a stream's readers are in either queue at once, and the rest wait behind those. Pulls join the queues directly.

## Tests

`a_reader_does_not_wait_for_each_of_another_streams_subscriptions` and `a_read_from_storage_does_not_wait_for_each_of_another_streams`, in `cargo test -p anabranch-fuzz --test costs`,
count what is done for the crowd while the other reader waits. Both fail without the fix.

## Cost

A stream with many readers gets a smaller share of a busy host than it did.

## What failed on the way

Nothing. The shares are by stream and not by client, since a relayed subscription does not say whose it is. So a client can still slow the other readers of a stream that it may read, and gets a share for each of its streams.

## Attempt to break it

An independent review found that readers at the tail got round the lines, which is [bug 98](98-followers-woken-together.md).
