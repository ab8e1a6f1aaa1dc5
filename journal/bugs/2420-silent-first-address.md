# Bug 2420: nothing connects to a name whose first address is silent

An independent test found it in release 0.3.0, on real processes. No event was lost.

With IPv6 dropped by a firewall, or with the first of a name's hosts lost or frozen, no client connected and no host failed over. Every try began at the first address, and its caller gave up before the second was dialled.

[The journal](../odd-networks.md#a-names-addresses) has the fix and its figures. The tests are in `platform/src/dialer.rs`.
