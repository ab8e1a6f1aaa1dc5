# Bug 2421: a client behind a load balancer takes 7 s to start

An independent test found it in release 0.3.0, on real processes. No event was lost.

It left its seed for the hosts' own addresses, and waited out a doubling timeout at each of them.

[The journal](../odd-networks.md#a-load-balancer) has the fix and its figures. The tests are in `client/tests/cluster/balancers.rs`.
