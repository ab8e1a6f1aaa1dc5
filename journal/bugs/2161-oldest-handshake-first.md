# Bug 2161: under a crowd, a host finishes hardly any handshake

It was a stall, and lost nothing. With 12,000 clients starting at once on a crowded machine, writes waited up to 28 s at a third of the load of `cold-start.toml`.

## Cause

A host that has too many handshakes under way turns out the oldest, once that has had 250 ms. It also gave the oldest the next turn. So it did the key exchange for a caller, and closed the connection before the answer came.
It also let only sixteen steps go at a time, and waited for them all, however many threads it had.

On one machine, hosts and clients share an address, and so a queue. A relay that had lost its link to another host could then never make it again. Counters showed 12,000 relayed writes failing each second for 25 s, and their clients dialling the owners, which kept the queue full.

## Fix

A handshake that has begun goes first, and then an address's newest. A batch has sixteen steps for each of up to eight threads.

## What is left

These are single runs of `cold-start.toml` at a fifth of its load, with all 12,000 clients, on 20 cores of a crowded machine. The programs were debug builds, and the second has every other change since the first too.

| | longest wait | ack p99 | clients' CPU |
| --- | --- | --- | --- |
| 441d3de7 | 16.3 s | 9.7 s | 78 s |
| cfa7978a | **8.9 s** | 0.22 s | 66 s |

**So the limit of 5 s is still missed,** and the full load has not been run since. The longest waits were not traced. The first suspect is a client whose dial has timed out, since each timeout doubles its next.

## Test

`a_crowd_that_is_too_large_for_a_host_has_as_many_handshakes_finished_as_can_be` models the queue alone. The simulator cannot show it, since computing takes no time there.
