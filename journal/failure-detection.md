# Deciding that a host or a leader has failed

*Most failures are now found sooner, by [other hosts](health.md). The rules here remain for when those cannot agree.*

Fencing makes a wrong verdict safe, but it still costs a takeover. Appends and commits may stall for 3 s at most, takeover included, and a run
without faults must have none. The hard case is a fault of the controller's own: if it is paused or cut off, every host looks dead.

Leases in the registry were passed over: they say who reaches the registry, not who reaches the controller, and they notice a killed
process no sooner than a frozen one. Instead the leader holds a stream open to each host, and each standby holds one to the leader.

| rule | why | without it |
| --- | --- | --- |
| A broken or silent stream (800 ms) gets one more try, of 200 ms | the network alone can reset a connection | a reset moves containers |
| A host is condemned only if another, which was in touch all through that try, answers after it | the silence may be the controller's | |
| A host that has just come back is no witness for 1.6 s | after a cut or a restart, hosts return one by one | the first one back condemns the rest |
| A standby claims the log only if it reaches a quorum of log servers | it may be the one that is cut off | it deposes a sound leader |
| A deposed leader that has never heard from its successor waits 1.6 s, doubling up to 102 s | two controllers may be cut off only from each other | they depose each other without end |
| A container that cannot serve for 5 s is moved, unless the controller lacks log servers too | its host may answer, yet be cut off from them | an outage of the log servers moves containers |

Each entry in the last column is a test in `crates/controller/tests/cluster` that failed when the rule was taken out.

The slowest transaction, in simulation with default settings, over three or four seeds each:

| fault | stall |
| --- | --- |
| a host or the leader is killed | 12 to 23 ms |
| a host freezes, or loses power | 1.0 to 1.2 s |
| the leader freezes, or loses power | 1.0 to 1.1 s |
| a host, the leader and a log server lose power together | 2.1 to 2.2 s |

The last is the sum of two, because a new leader gives a host that it has never heard from the full patience. Less would condemn
a host that is merely slow to accept its first connection.

### Could a freeze cost less than a second?

Of three real freezes of a host with its log server, the verdict took 0.93 to 1.10 s, the takeover 0.07 to 0.14 s, and clients 0.1 to 0.3 s more.
So only less patience would help much. These are single runs of five hosts on a busy machine, with the controllers' `--patience` changed:

| patience | stall when the leader freezes | when a host freezes, twice | takeovers without a fault |
| --- | --- | --- | --- |
| 800 ms | 0.98 s | 1.57 s, 1.43 s | none |
| 400 ms | 0.59 s | 1.17 s, 1.25 s | none |
| 200 ms | 0.28 s | 1.18 s, 1.07 s | none |

A host's stall stays over a second, since clients and relaying hosts wait a second of their own. All would have to wait less, and be sent
heartbeats more often. The defaults stay: a minute of five hosts says little about false verdicts, and [80 hosts](large-clusters.md) have had them at 800 ms.

## A busy host must not look dead

On a machine that was short of CPU, [hosts were declared down one after another](large-clusters.md), and each takeover made more work.
A host has one thread, whose tasks take turns. With thousands of connections ready, a heartbeat waits for them all, and the last
try, which needs a new connection, waits four times over.

| option | trouble |
| --- | --- |
| More patience | every real freeze pays for it, out of 3 s |
| Heartbeats from a second thread | it would vouch for a first that is stuck, and the simulator has no threads |
| **Serve the controller's connection ahead of the backlog** | does nothing for a process that gets no CPU at all |
| **More patience only while verdicts keep proving wrong** | a real failure at such a time stalls for longer |

The last two were built. Tokio gives the future in `block_on` a turn after every 61 tasks, so the connection moves there. In a test,
such a task passes 10,000 that were waiting. And from the third host in 30 s that was declared down and was back within 10 s, as the same process, each
adds a second to the wait, up to 15. In the simulator, nine silences of 1.5 s then cost three verdicts.

The evidence from real processes is thin. Six hosts with 2,000 workers and 12,000 terminals, on four cores, fell 20 to 70 s behind
and had no takeover, with the first change or without it. Eighty hosts and Fenwick's cast on 11 cores, with the first change alone, starved etcd too,
and some containers changed owner ten times in five minutes. That is why the second was made. That run was not repeated with it.

## Timeouts

Members and transactions have the same problem: after an outage of the store, all of them look expired. The wall clock would also
let a jump abort every transaction, or make retention delete events early. So they run on a clock of the controller's own, which is kept in
its log. It stops while the log is stalled or no host is in touch, and skips any gap in which the process did not run. The price is that
everything expires later by the length of each outage.

## What is left

Two controllers that stay cut off from each other still change places about every 100 s. And if the leader then really dies, the
other may wait that long. Both now hold only while no hosts can say how the leader is doing.

A takeover that is waiting to believe restarted log servers stays where it is ([bug 30](bugs/30-moves-restart-a-wait.md)).

## A wrong guess

The first tests of failover passed with orders sent before their record was durable, and with reads answered without a barrier. Crashing the
leader at 80 moments of a commit never lost a record that had been proposed, or else the client's retry made the same decision again.
And the deposed leader had been sent a commit, whose record held its answers back by accident. Each now has a test that arranges
exactly that case, and a mutant in `make mutants`.

## The price of a stretched patience

A client that found one host after another silent doubled its patience, up to eight times, until 5 s have passed with no slow call.
A relayed append asks for no second opinion, so a home that really freezes in that time is found out late. In the simulator, a terminal was cut off from all three hosts
for a while, and one of them froze after the healing. These are its longest stalls from the freeze on, over the three choices of host:

| cut off for | 0 s | 1.5 s | 2.5 s | 4 s | 8 s |
| --- | --- | --- | --- | --- | --- |
| frozen 3 s after the healing | 1.2 s | 2.1 s | 2.1 s | 4.2 s | 8.2 s |
| frozen 6 s after | 1.1 s | 1.2 s | 1.2 s | 1.1 s | 1.2 s |

That was mended later: [the timeout now follows the round trip](following-moves.md), and a client hears of a move without waiting for it.
