# Through the home host, or straight to the owner

**The problem.** 40,000 terminals with a socket to each of 80 hosts would make 3.2 million. But a relayed event is received
and sent once more, and server CPU is the score. This is about connections: without security, a small write now goes [as a datagram](datagrams.md) instead.

100 clients each wrote 100 events of 1 KB a second for 10 s, to three real hosts. This is the hosts' CPU time for each event.
The machine was shared and heavily loaded, so compare only within a run.

| | run 1 | run 2 |
| --- | --- | --- |
| always relayed | 36.8 µs | 51.0 µs |
| **direct once heavy** | 29.8 µs | 41.6 µs |

So relaying costs about a quarter more, and a socket is worth having only if it is used. A client goes to an owner once it has
made 16 calls to that container, or sent it 256 KiB, within a second. That threshold is a guess. Transactions and
subscriptions always go direct. A client with one socket and one writer took 13 KB, measured over 5,000 in one process.

A direct call tells the host not to relay it. Otherwise a client whose routes had gone stale would be served correctly, at
the higher price, and never find out.

## Not waiting twice

A frozen host costs one patience, 1 s. The obvious fallback, to send everything again through the home, can cost another,
because the home may still be relaying to the frozen owner.

| option | trouble |
| --- | --- |
| Resend the backlog after a pause | it may stick at the relay, and during an outage megabytes are sent again and again |
| Wait for new routes | never ends if only this client cannot reach the owner |
| One small probe at a time | the probe may stick at the relay |
| **Small probes that do not wait for each other; the backlog goes when any is answered** | up to 32 needless appends |

That was the first choice. Since clients hear of new routes at once, a writer has one probe at a time again: a probe that is stuck at a relay is not waited for once the routes change, and fails
when the relay finds the owner silent. `appends_resume_within_three_seconds_though_a_probe_is_stuck_at_a_relay` tests that.

These were compared by reasoning. Each call holds one container's appends, so a stuck one delays no others.

A host that is cut off from the cluster, but not from clients, is never silent, and its own routes are stale. So a request
that fails or is slow makes the client ask a *different* host for routes. That opens a second socket for a moment, even
for a terminal. It does not help if the home has lost only its link to one owner, since the routes are then right. The
first version missed that case. Now a home that gives errors for two patiences on end is left. Asking was later [made rarer](terminals-in-trouble.md).

The longest wait for an acknowledgement in the simulator, with default settings, over 10 clients and 3 seeds, from
`cargo test -p anabranch-client --test client connections -- --nocapture`:

| fault | stall |
| --- | --- |
| a host crashes, and its sockets are reset | 0.02 s |
| a host freezes | 1.17 s |
| only clients can reach a host | 1.26 s |
| only servers can reach a host | 1.07 s |

The simulator charges nothing for CPU, and these logs were almost empty, so a real takeover adds to them.
