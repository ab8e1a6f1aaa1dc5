# Bug 131: one TLS connection without a token froze any node for seconds

## How it showed

An independent review attacked the fix of [bug 57](57-unknown-tokens-cost-much.md), with real processes on a busy machine. One connection that showed 149 made-up certificates cost a host 8 s of CPU time.
The host answered no one for 11 s, and was found sick. A log server answered no one for 26 s. It could be repeated at will, at any role. Nothing was lost.

Less badly, 100 connections with an unknown token, each of which then sent 30,000 records of one byte, held a host's other work up for 0.24 s.

## Cause

Handshakes get half of a thread's time, but one step of a handshake cannot be interrupted, and nothing bounded what it costs.
The certificates named each other as issuers, and the search for a path to the authority gave up only after 200,000 tries, each of which parsed them all.

One read also went through all the records that had arrived, however small. And a caller that had been turned away was read to its end, outside the handshakes' share.

## Fix

- A certificate that is followed by more than three others is refused unread, whether a caller or a server shows it ([short_chains](../../crates/tls/src/short_chains.rs)).
- Each record of a client or a stranger counts against its task's budget, so other tasks run after 128 at most ([records](../../crates/tls/src/records.rs)).
- Turning a caller away shares the handshakes' time. That part has no test of its own.

## Tests

`no_path_is_searched_for_among_a_strangers_many_certificates` and `a_flood_of_tiny_records_is_read_a_few_at_a_time`, in `cargo test -p anabranch-tls --lib`. Both failed before.
The first case was run again at a real host, whose longest wait was then 1 ms. In the second it was 24 ms.

## Cost

A node's or etcd's certificate from an authority other than the cluster's own can have three intermediates at most. The cluster's own has none. The protocol is unchanged.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read the fix, sent no hostile handshake of its own, and found no fault. Four certificates allow at most 16 paths. The HTTPS port asks for no certificate, and reads records in the same way.
A caller that has been turned away is read for 30 s at most. It can delay later handshakes from its own address meanwhile, since the oldest goes first.
