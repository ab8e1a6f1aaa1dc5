# 176: A machine near its limit of packets recovers slowly

**Open.** No event is lost or repeated, and the trouble no longer outlasts the load.

`make squeeze` fails. The leader's machine needs 7,100 to 7,800 of its 8,000 packets a second, in plus out, before anything goes wrong. A host with two containers needs about 6,000.
Once either falls behind, enquiries and retransmissions take what little it has left, so its writes wait for seconds. [client-budget](../client-budget.md) has the runs.

The simulator's chokes pass, with more headroom. Four of its bounds on messages are missed, and their tests are in [congestion/outages](../../crates/client/tests/congestion/outages.rs):

| case | aim | measured |
| --- | --- | --- |
| datagrams to a silent owner among 80, over 40 s, against its usual | under 1 | 2.4 |
| terminals that reach none of 80 hosts, against their usual traffic | under 0.33 | 0.38 |
| terminals that none of 80 hosts can serve | under 0.33 | 0.35 |
| messages a second from a call that waits for a leader | under 3 | 3.4 |

Each terminal has to find a host's silence out for itself, with a write and up to three enquiries. Telling all clients through the routes that a host is congested would avoid that, and has not been tried.
