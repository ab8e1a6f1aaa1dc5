# Bug 141: a client's heartbeats take a host from other clients

**Fixed.** It lost nothing.

## How it showed

[A review](../review-connections.md) suspected it, and a later one ran it at a real secure host, in a debug build on a crowded machine. One client kept a call waiting on each of 4,000 connections, and another made one small call at a time for ten seconds.

| heartbeats asked for | the other client's median wait | the host's CPU time during that wait |
| --- | --- | --- |
| every 250 ms, the default | 2 ms | 1 ms |
| every 10 ms | 34 ms | 20 ms |
| every 10 ms, with the fix | 1 ms | 1 ms |

The host was found slow in the first run, and was still so after the second. It was not in the third. So these single runs do not show that heartbeats alone cause a verdict.

## Cause

The caller chooses the interval, down to 10 ms. Heartbeats are sent outside the slices of [bug 84](84-flood-of-cheap-calls.md), so other work waits for every connection that is due one. That is about 5 µs for each, and a client may have 100,000.

## Fix

A client with a token gets 10,000 heartbeats a second on all its connections to a node together, or four on each if that is more (`wire/rpc/crowd.rs`). So a client with the default patience notices no change.

That left four a second on each connection. With 18,000 connections, the other client's median wait was 17 ms, and its longest 299 ms.

So a client's heartbeats now leave in batches of about 4 ms, by the measured cost of writing one, and the node's other work runs in between (`wire/rpc/heartbeats.rs`). Each client has its own batches.
Nodes' heartbeats never wait. Nor do any without security, where a client cannot be told from a node.

A bare server without TLS had a call waiting on each of 18,000 real connections. Another task slept for 1 ms at a time, and a third kept the thread busy. These are single runs of five seconds. The run with a real host was not repeated.

| the third task works for | the longest sleep, before | after | the longest gap between heartbeats, before | after |
| --- | --- | --- | --- | --- |
| no time | 40 ms | 10 ms | 0.3 s | 0.4 s |
| 5 ms at a time | 85 ms | 15 ms | 0.4 s | 0.7 s |
| 20 ms at a time | 110 ms | 30 ms | 0.4 s | 1.8 s |

## What failed on the way

With batches of 1 ms, as for calls, the gaps were 1.8 and 4 s in the last two rows. The line for calls was not used, since it serves one connection in each turn of a busy thread.

## Tests

In `cargo test -p anabranch-wire --test wire heartbeats`:

- `a_client_with_many_connections_is_sent_heartbeats_less_often_than_it_asks` failed before, with 99,000 a second.
- `a_client_with_the_usual_patience_has_all_its_heartbeats_however_many_connections_it_has` holds what must not change.
- `a_server_does_its_other_work_between_the_heartbeats_of_a_clients_many_connections` failed before the batches.

In `cargo test -p anabranch-wire --lib heartbeats`, `cheap_heartbeats_leave_in_large_batches` and `a_clients_heartbeats_do_not_wait_for_anothers` bound the delay.

## Cost

A client takes a host for silent while its calls wait there, if its `patience` is under about 250 ms and under 0.1 ms for each of its connections to that host.
With the default of a second, it does so in the last row above, where the host sends one client about 10,000 heartbeats a second. It then connects again. The protocol is unchanged.

## Attempt to break it

An independent review read the batches, and found no way to stop a client's heartbeats and no leak. The line is first come, first served, no heartbeat asks for more than a whole slice, and a connection that closes gives back its room.
A client's batches are forgotten with its last connection. The review did not repeat the runs with thousands of connections, with or without TLS. `hostile` and `one_client` pass.

Both unit tests fail without batches. The first also fails with batches of one, and the second if clients share their batches. Neither reads a clock.
The test on a real clock passed 60 runs of 60, six at a time on one core of a crowded machine. A slower machine only makes its batches smaller.
