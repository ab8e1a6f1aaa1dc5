# A review of connections, tokens and what clients cost

An independent review of the protocol, TLS, tokens and the admission of nodes, after this round's fixes. It found and fixed bugs [131](bugs/131-one-handshake-freezes-a-node.md),
[134](bugs/134-connections-keep-uncounted-buffers.md) and [135](bugs/135-signal-handler-joins-a-thread.md). It found no lost, repeated or reordered event.

## Run

Only the tests of those three bugs were kept.

| what | outcome |
| --- | --- |
| Costly handshakes at a real host: hellos in records of one byte, or with 12,000 to 30,000 cipher suites, groups, key shares or extensions | No other caller waited over 25 ms. |
| Made-up certificates, and tiny records after an unknown token | Bug 131. |
| 240 revocations, six at a time, at real hosts with four threads, while old and new connections kept calling and a writer wrote | Of the calls that began after a revocation had returned, none succeeded, and no such write was stored. 53,000 earlier calls did. |
| Writers, a transaction and a reader in the simulator, on 84 runs: a quota of one connection, two or all of four hosts full, a host that crashes or freezes, and a new token that three hosts cannot look up | Each event was read once. No round took over 5 s. |
| Idle named writers at a gateway, after batches with irregular numbers, large events, and keys in up to 128 segments | 8 to 25 KiB each. |
| Five huge spans of time, as timeouts, deadlines, a retention, a reader's linger, an expected flush, and in each mode of commit | No panic. Timeouts over 30 days are refused. |
| About 950 Python signal handlers, some nested and some raising, that used writers and transactions while they interrupted writes, flushes, openings, commits, stages and reads | Each event was stored once. A handler that joins a thread: bug 135. |
| Memory of tiny waiting calls, and of connections that are idle after a backlog | Bug 134. |
| 100 more seeds of the `redelivery` storms, which showed bug 106 | All passed. |

## Only read

Admission by boot and vouching (109), the allowance for bursts (106), deliveries that are being gathered (86), and the limit of 33 KiB (105), against the source of the TLS library.
What [the first review of security](suspected-security.md) had concluded from reading is all in that file, or in those of bugs 36, 54, 56 and 57.

A client may ask for a heartbeat every 10 ms on each of its connections, and those are sent outside its slices of time. A later review ran that, and it is [bug 141](bugs/141-heartbeats-take-a-host.md). No quota limits a client's use of a host's CPU.

## Not reached

Reads that are given up (88), the rotation of keys, datagrams, etcd, a node that runs out of file descriptors, and a database of advisories.
