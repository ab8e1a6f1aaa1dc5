# Bug 2423: large datagrams are lost again and again

An independent test found it in release 0.3.0, on real processes. No event was lost.

On a path that dropped packets over 1,280 bytes, large writes kept taking half a second, since each answer to a small one closed the breaker.

[The journal](../odd-networks.md#large-datagrams) has the fix and its figures. The test is `a_path_that_drops_large_datagrams_soon_delays_no_event_and_still_carries_the_small`.
