# Bug 87: one stream's subscriptions make every other reader wait

## How it showed

By going through [every call](../cheap-requests.md). In the simulator, one client made 5,000 subscriptions to its own stream. A reader of another stream finished only after all of them had been served.
When their events were in long-term storage, it got its first event after 3,569 blocks had been fetched.

## Cause

Reads take turns at a host's thread, and at a container's fetches from storage. Both queues were first come, first served, so a client's share was its number of subscriptions. The pulls of commits wait in the same queues.

## Fix

Only 16 of a client's readers are in either queue at once. Its others wait in a line of its own, which takes 16 of each stream's at once. Pulls join the queues directly.
Without security, all callers count as one client.

## Tests

`a_reader_does_not_wait_for_each_of_another_streams_subscriptions` and `a_read_from_storage_does_not_wait_for_each_of_another_streams`, in `cargo test -p anabranch-fuzz --test fuzz costs::`,
count what is done for the crowd while the other reader waits. Both fail without the fix.

## Cost

A stream or a client with many readers gets a smaller share of a busy host than it did. With security, a relayed subscription has its client's id as its body.

## What failed on the way

At first the shares were only by stream, since a relayed subscription did not say whose it was. So a client could slow the other readers of a stream that it may read, and got a share for each of its streams.

## Attempt to break it

An independent review found that readers at the tail got round the lines, which is [bug 98](98-followers-woken-together.md).

A later review ran two clients on one stream. The second was served after 4,882 of the first one's 5,000 subscriptions. With shares by client it is served after 10, or 18 through a relay:
`a_reader_does_not_wait_for_each_of_another_clients_subscriptions_to_the_same_stream`. A further review only read this repair, and saw that a client cannot give another's id.
