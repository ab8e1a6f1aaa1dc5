# etcd among 150 hosts

## The problem

The first start of 150 hosts on separate machines never settled. With no load at all, etcd held 22 elections in 45 s, its members and the leading controller each used 0.9 of a core, and about 250 containers moved.
Clusters of 30 hosts had shown none of that. It was reproduced on one machine, with 150 secure hosts and log servers on 11 cores, and three cores for each member of etcd with its controller.

## Two causes

1. **etcd had one thread.** That had been chosen to save CPU, when elections took a second. Since [they take 250 ms](etcd-election.md), heartbeats that queue behind 300 takeovers start one. Every node then probes and counts the members, which delays the next heartbeats.
2. **Nodes left their member when all members were slow.** A late answer began a search of all three, and the quickest won by chance, or because the node's own had just said that it had no leader. A move is a new session, so the node read every record and every mark again. After a zone froze, 76 of 200 surviving processes moved, and made about a third of etcd's requests, which were the largest ones.

etcd now has four threads, and a node that uses its own zone's member asks the others only when that has failed or has not served for a second.

## Each change alone

Each row is one run on a busy machine. The zone with etcd's leader freezes, so 100 containers move.

| | etcd's leader changes before the freeze | takeovers done after the freeze: half, all | etcd's requests in 4 s |
| --- | --- | --- | --- |
| one thread | 12, and never settled | 6.3 s, not within 10 | |
| two threads (the leading controller froze too) | 0 | 2.1, 3.6 s | |
| three threads, two runs | 0 | 3.4, 4.1 s and 1.7, 3.6 s | |
| four threads | 0 | 1.7, 3.4 s | 5,566 |
| four threads, and patience with the zone's member | 0 | 1.1, 2.3 s | 3,522 |

On 150 separate machines etcd then held one election at the start, and the cluster was ready within 40 s.
More threads cost three idle members [about 1% of a core](one-sync-a-beat.md#etcd-and-idling), and a write 0.6 to 1.2 ms more CPU. A member that freezes alone now holds up its zone's nodes for 1.1 s, where it was 0.2. Appends do not wait for it.

## What is left

etcd serves about 2,500 requests a second here, so those 3,522 still take over a second. A takeover needs about nine, and a roll five.

| requests after the freeze | number | why |
| --- | --- | --- |
| reads of logs' records | 570 | a successor reads its record about five times |
| writes of them | 502 | two for each takeover, and one for each roll. The rest are repeats across the election |
| reads of marks | 613 | each roll checks twice that the registry is current |
| lists of members, and probes | 690 | every node counts the members again after an election |
| marks written | 207 | |
| probes of writes, manifests, verdicts and salvage | 726 | once or twice for each takeover |
| reads of log servers' records | 200 | |

So at this size [taking etcd off the takeover's path](etcd-election.md#why-takeovers-still-use-etcd) would gain about a second, where on nine hosts it would gain nothing.

## Wrong guesses

- That the benchmark had hung because the store had. By then the store was well, but the benchmark waited for a moment at which every host served a container, and on noisy machines one of 150 was always sick.
  It now waits only until each has served at some time. So a cluster that never settles reaches time 0 too, and is judged by the run.
