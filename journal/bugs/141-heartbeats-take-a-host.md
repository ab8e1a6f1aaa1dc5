# Bug 141: a client's heartbeats take a host from other clients

**Fixed in part.** A client can no longer ask for more than usual. The usual heartbeats of very many connections are still sent out of turn. It loses nothing.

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

## What remains

Four a second on each connection is still without bound, but for the quota of `connections`. With 18,000 connections, the other client's median wait was 17 ms, and its longest 299 ms. The host used 85% of a core, some of it for the 10,000 calls a second that kept those waiting.

Heartbeats could wait in their client's line, as calls do. That was not tried: on a busy host they would then be late for an honest client with many connections, which would reconnect them all. It needs a run at that size.

## Tests

In `cargo test -p anabranch-wire --test rpc heartbeats`:

- `a_client_with_many_connections_is_sent_heartbeats_less_often_than_it_asks` failed before, with 99,000 a second.
- `a_client_with_the_usual_patience_has_all_its_heartbeats_however_many_connections_it_has` holds what must not change.
- `a_server_does_its_other_work_between_the_heartbeats_of_a_clients_many_connections` is the remainder, and is expected to fail.

## Cost

A client takes a host for silent while its calls wait there, if its `patience` is under about 250 ms and under 0.1 ms for each of its connections to that host. The protocol is unchanged.

## Attempt to break it

None yet. The review that ran it also wrote the fix.
