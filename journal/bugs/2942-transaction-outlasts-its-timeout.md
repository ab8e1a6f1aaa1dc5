# Bug 2942: with two hosts whose clocks differed, a Kafka transaction outlasted its timeout

An independent test of the fix of [bug 2669](2669-wrong-clock-deletes-state.md) found it, before any release. [The journal](../expiry-clocks.md#what-a-second-test-found) has the cause and the fix, and `a_transaction_times_out_though_the_only_two_clocks_disagree` is its test.
