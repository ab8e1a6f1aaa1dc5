# 176: A machine near its limit of packets recovers slowly

**Open.** No event is lost or repeated, and the trouble no longer outlasts the load.

`make squeeze` fails. The leader's machine needs 7,100 to 7,800 of its 8,000 packets a second, in plus out, before anything goes wrong. A host with two containers needs about 6,000.
Once either falls behind, enquiries and retransmissions take what little it has left, so its writes wait for seconds. [client-budget](../client-budget.md) has the runs.

In the simulator, three of the four chokes pass. After the choke of an owner's machine among 80, the p99 is still over 50 ms at times.
Terminals that have been cut off from all hosts for 50 s take 13 s to catch up at 80 hosts, where the limit is 12 s. At 10 hosts they take 7 to 9 s, where they took 2.5 s before they had a budget.

Three bounds on messages are missed too, and their tests are in [congestion/outages](../../crates/client/tests/congestion/outages.rs):

| case | aim | measured |
| --- | --- | --- |
| datagrams to a silent owner among 80, over 40 s, against its usual | under 1 | 2.4 |
| terminals that none of 80 hosts can serve, against their usual traffic | under 0.33 | 0.35 |
| messages a second from a call that waits for a leader | under 3 | 3.4 |

Each terminal has to find a host's silence out for itself, with a write and up to three enquiries. Telling all clients through the routes that a host is congested would avoid that, and has not been tried.
