# Tests of partial failures and slow nodes

## The problem

The simulator's storms require progress only once every fault has ended, and the audit mends each fault within seconds. So a failure that
stalls the cluster for as long as it lasts passed both. An independent check found five such failures. These tests were written from its
report, before the cures, by someone who did not write the cures.

## What they measure

- **In the simulator** ([health](../testing/sim/tests/pipeline/health)), six hosts serve sixteen terminals, a stage and two readers. Each is a client of its own, since
  a client that is shared learns of a fault once for all. Half of the terminals have no datagrams, as where UDP is blocked. Every wait is recorded, and a limit applies
  to the part of a wait that lies after the time allowed for healing. A limit on waits that *begin* then would miss a write that is stuck from earlier.
- **On real processes** ([drills](../testing/drills/src/partial_failure.rs)), `make test` requires only that writes and commits go on while the fault lasts, and `make bench-partial` enforces the times.
- **False alarms** have tests of their own, in which no log may get a new owner. They are what stops a cure from moving load at every hiccup.

## What they showed before the cures

| fault | simulator | real processes, a debug build on a busy machine |
| --- | --- | --- |
| the leader reaches no host | no commit while it lasts | no commit in 120 s |
| a host drops large packets | writes stall while it lasts | no write in 120 s |
| a host reaches no long-term storage | it keeps its container | the same, for 120 s |
| a host reaches no log server | 7 s, and `node wait` takes 67 s | 7.4 s, and 80 s |
| random links break | up to the whole 12 s | 12 s |
| a host freezes; two do | 0.9 to 1.2 s; up to 2.1 s | |
| a host is drained | writes wait up to 0.39 s | |

## How real packets are dropped

| option | for | against |
| --- | --- | --- |
| a namespace for each node, as in the audit | real routing, and an address for each node | the cluster would have to be started in another way than every other drill's |
| a proxy on each link | needs no root | it sees streams and not packets, and nodes learn each other's addresses from the registry |
| **one private namespace, with each node's port as its group id** | the same cluster on loopback; one firewall rule names both ends of a connection | it needs root and connection tracking, and a cut goes both ways |

One-way cuts are left to the simulator and the audit. Packets are dropped as they arrive, since Linux tells a sender of one that is dropped on its way out.
