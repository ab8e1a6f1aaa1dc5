# Bug 2941: a new worker's first values expired at once if its machine's clock was behind

An independent test of the fix of [bug 2669](2669-wrong-clock-deletes-state.md) found it, before any release. [The journal](../expiry-clocks.md#what-a-second-test-found) has the cause and the fix, and `a_new_workers_first_lifetimes_are_not_committed_if_its_clock_and_its_gateways_were_behind` is its test.
