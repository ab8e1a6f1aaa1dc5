# Stand-ins: failover decided in advance

## The problem

A card authorisation is declined after 3 s, and a lost zone stalled writers for 2.6 to 5 s. Traces of release 0.3.0 showed four causes. One was etcd's election, which has [its own entry](etcd-election.md). This one is about the others.

| cause | how we knew |
| --- | --- |
| The leader ranked every host for every container, and began again after each change | In the simulator its CPU until the last move was 0.3 s among 90 hosts, 1.5 s among 180, and 6 to 8 s among 300 |
| The change of routes did not fit a datagram, so terminals fetched the routes through their gateways, a third of which were frozen | Among 180 hosts every container served after 0.58 s, but the longest write took 2.8 s. With datagrams of any size it took 1.1 s |
| A failed host's load went whole to one other | Each host had one container |

## The design

[The architecture](../docs/internals/failover.md#health-and-failover) describes it. These were the choices.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where do stand-ins come from? | They are logged, and dealt again only as far as needed when a host joins or is removed | A function of the list of hosts needs no record. But each new host would change most of them, and every client would fetch the routes whole |
| Do they follow drains and failures? | No. The ranking covers a stand-in that is away | A rolling restart would change the routes several times for each host |
| How is a failover told? | By the set of all containers that are at their stand-ins, with any other changed hosts named | The set of those that have just moved is as short. But it fails for a client that has heard of a part of the zone from another host |
| Where does a late write leave its watch? | At any host in another zone | The design had it at the stand-in. That hears no sooner, since all hosts get the assignment together, and every client of a slow host would send its watch to the two hosts that are about to take over |
| How many watches? | One with zones, and two without. Further ones only after 600 ms | See the wrong guesses |
| Does the leader's health get a task of its own? | It has its own queue, which is emptied first, and a placement is flushed before other work | A task would share the thread, and would still have to hand its record to the owner of the state. A failover can still wait for one turn, or for a snapshot |

The hosts' own versions of the routes used to differ, and a host that skipped an assignment woke every watch. A lost zone makes an assignment for each verdict, so that used up clients' watches for nothing. The leader now says which version last changed the routes.

This deleted the preference for idle reserved hosts, the timing of each host's answers to orders, and the avoidance of the leader's machine.
`connect_ahead` stays. Stand-ins do not replace it: it is for a restarted host, whose writers would otherwise wait for its handshakes as their container comes home. Its removal was not measured.

## In the simulator

`cargo nextest run --workspace --test sim stand_ins:: --no-capture` loses the leader's zone in a secure cluster with two containers for each host, under 120 terminals. The registry stays up.

| | 18 hosts, frozen, three seeds | 18 hosts, cut off, three seeds | 180 hosts, frozen |
| --- | --- | --- | --- |
| records that change seats | 3 to 5 | 3 to 5 | 3 |
| last move | 0.46 to 0.54 s | 0.44 to 0.55 s | 0.53 s |
| longest write | 0.48 to 0.55 s | 0.45 to 0.54 s | 0.55 s |
| further messages from each terminal | 3 | 3 to 4 | 3 |
| longest write while the zone comes back | 19 ms | 19 ms | 20 ms |

A loss is one record once its hosts are known to be gone. Silent hosts take at least two, since successors are named first, and their verdicts do not all come at once.

The three controllers used 0.19 to 0.38 s of CPU until the last move among 180 hosts. That was a debug build on a crowded machine, so it cannot be compared with the 1.5 s above, and the target of 0.1 s is **not shown**.
In a profile, placing containers took about 0.02 s of it, and judging links 0.05 s. Most of the rest was the leader's turns: each report on links began one, and a turn goes through every container's orders. Those reports are now taken between turns. That gain was not measured.

## On real processes

Six hosts with two containers each, TLS and etcd, on 32 quiet cores. The load is that of `zone-at-peak.toml`, cut to 56 s: 60,000 events a second through three stages. Hosts had one shard. Each cell has three runs, in seconds after the fault.

| | before, 249d4144 | after, bf519aeb |
| --- | --- | --- |
| a zone crashes: all served | 0.55, 0.66, 0.68 | 0.66, 0.53, 0.58 |
| longest write begun in the next 4 s | 1.07, 1.07, 1.10 | 0.90, 0.65, 0.74 |
| a zone freezes: all served | 0.91, 1.21, 1.01 | 0.64, 0.50, 0.93 |
| longest write begun in the next 4 s | 1.57, 1.71, 1.69 | 0.82, 0.79, 1.78 |
| longest write or commit of the run | 5.9, 7.1, 11.6 | 3.7, 6.9, 7.4 |

No run broke a promise, and **none passed**. The failover was no longer the bottleneck: for many seconds after it nearly every write was late, as if four hosts could not carry the load.
The changes were not measured one by one.

These are single runs of the whole workloads at 76f32927, when hosts had shards. They came before the fix of [bug 1982](bugs/1982-detours-wait-for-the-budget.md). Other tenants disturbed all but the first: the third column is how long the machine's CPUs waited for them.

| workload | longest write after each fault, s | waited, s | what it missed |
| --- | --- | --- | --- |
| `zone-at-peak.toml` | 0.76, 0.90 | 1 | Every limit of latency. The p99 of writes was 548 ms, and a commit took 3.7 s |
| the same | 2.19, 1.55 | 372 | The same. A commit took 24 s |
| `zone-loss.toml` | 0.54, 0.74 | 264 | A commit took 5.2 s, and the p99s were 117 ms for writes and 723 ms for commits |
| `fast-failover.toml` | 0.59, 0.35, 0.56 | 87 | A commit took 0.34 s, where 0.3 is allowed |
| `paused-owner.toml` | 0.43, 0.55 | 35 | The p99 of writes was 98 ms. Most late ones came at 66 and 67 s, just after the second host was thawed |

None broke a promise. In the first, writes were late for many seconds while a zone was out and after it was back, though no thread of a server used over 0.6 of a core in the two samples. That was later [traced to the disk](zone-at-the-peak.md).

## Wrong guesses

- **That two watches are always enough.** With three of five hosts frozen, a client without datagrams had its gateway and both watches at frozen hosts, and waited 7 s. So a wait that outlasts a failover still gets a third.
- **That one watch is enough if its host confirms it.** This was only reasoned: a watch that was confirmed before two hosts froze proves nothing, and an idle reader's always is.
- **That a container should never move without proof.** Only a takeover tells an operator which log servers are awaited. So it still moves after 5 s, and the routes stay behind: see [bug 1980](bugs/1980-owner-with-a-quorum-leaves-the-routes.md).
