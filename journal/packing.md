# Which machines carry the load

## Sparing the controllers' machines

On 80 machines, the three that also ran etcd and the controllers gave way first. At their peaks they took in 36,000 to 50,000 TCP packets a second, where the median machine took 30,000.

A weight for each machine was considered, and not built. In a small cluster it overloads the others: with four hosts and a weight of a half, the fourth takes 40%. And a ring of log servers cannot express a fraction without
bunching copies on the next servers. So the rule is all or nothing. If the controllers' machines are at most a tenth of all, they get no segments and no copies of others' logs.
At 80 machines each other one takes 3.9% more. The idle hosts are also the first choice to take over from one that fails. The gain was not measured apart from other changes.

## Packing a thin load

Each busy log costs three calls and a share of three syncs in every beat, however little it carries. So `ten-hosts.toml` should be cheaper on fewer logs.
A trial (added in fc26fc2b, removed in a242654c) put all segments on the first `X_PACK` machines, and all logs on the first `X_CELL`.
Each row is one run with TLS on etcd, on 10 cores of a machine that ran two other benchmarks, so differences under 10% mean little.

| machines with segments | with busy logs | score | gain | ack p50 | ack p99 | storage requests for each GB |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 10 | 6,778 | | 10.4 ms | 32.6 ms | 10,650 |
| 10 | 3 | 7,421 | 1.09 | 10.5 ms | 26.9 ms | 10,914 |
| 5 | 7 | 8,283 | 1.22 | 9.3 ms | 19.2 ms | 7,088 |
| 4 | 4 | 8,440 | 1.25 | 10.4 ms | 23.3 ms | 6,132 |
| 3 | 3 | 9,471 | 1.40 | 9.9 ms | 20.3 ms | 5,329 |
| a cluster of only 4 | 4 | 9,325 | 1.38 | 10.3 ms | 24.9 ms | 6,207 |

A further pair ran while the hypervisor starved the machine: 5,599 on ten, and 7,063 on three. So most of the gain comes from segments, and little from sharing log servers. The guess had been twice the score.

## Why it was not kept

- **The load does not say whether packing is safe.** Each of these ten hosts has the same load as each of the 80 machines at their peak, where none can take much more.
- **Nor do the cores.** The twelve machines of `make squeeze` see as many cores as these do, and are near their limit of packets. Packed, they would be at three times that, and the moves that spread them again would need packets too.
- **A failure would hit a third of the load, and not a tenth.** `slow-host.toml` and `fast-failover.toml` have this very load.

Those three are from reasoning. None of them was run packed. To gain in a run of 45 s, a cluster must start packed, before anything is known of its machines.

Two designs would be safe. A cluster could pack only up to half of the load that its hosts have already carried promptly, which saves CPU overnight and nothing in this benchmark.
Or an operator could state what one machine can carry. Both would retire containers as the rule above does.

## etcd on the steady path

In these runs the registry got 58 requests a second, where 9ec11a6 made 279. About 12 are the log servers' marks and their total. Those cannot be rarer without weakening the promise that a registry which has lost two seconds is noticed, so they were left.
