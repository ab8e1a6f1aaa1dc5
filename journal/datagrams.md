# A write as one datagram

## The problem

On [eighty machines](eighty-machines.md) the network's packet rate bound, and most packets were terminals'. A terminal writes seven events a second, to 80 owners, so nothing is ever batched. By count, an event took a request,
a reply and a bare acknowledgement at its home, and a request and a reply at each end of the relay: seven packets on the hosts' machines. It also waited for two hosts, either of which might be slow.

| option | |
| --- | --- |
| a connection to each owner | 3.2 million sockets |
| gather for longer in the relay, or relay over a grid | [tried](separate-machines.md): 1% and 3%, for 4 and 11 ms |
| QUIC | still a connection, with its state and its acknowledgements, for each pair. Not built |
| **one UDP packet to the owner, and one back** | kept, as a shortcut. Whatever fails is sent again as before |

It was cheap to build because appends were already safe to lose, repeat and reorder. Earlier work had tuned the relay four times without asking whether it was needed.

| 35 s of the peak on five hosts, side by side on separate machines | relayed, at 528da1a | datagrams |
| --- | --- | --- |
| score | 6,328 | 7,812 |
| a host's cores | 0.30 | 0.19 |
| ack p50, p99 ms | 13.8, 27.8 | 10.6, 21.4 |

It also helps on one machine, where clients had connections to every owner already: with the other changes of that time, the pipeline [scores 1.16 times as much](past-performance.md#with-datagrams-and-vouchers).

## What a copy can do

The network may deliver a datagram twice, at any time, and its sender cannot know. Storing is safe, by the marks. What is *said* was not:

- One copy is turned away and a later one is stored. So such a failure counts as unknown.
- One copy is stored, its answer is lost, the mark expires, and another copy is called stale. The writer would stamp the event again, and it would be stored twice. Counting every "stale" as unknown would have failed
  writers whose only fault is a container's wrong clock. So a host ignores repeats for a second, and a client believes "stale" only within half of that.
- A named writer is forgotten on request, and a late copy is then stored again. So named writers use connections.
- An independent review found that a refusal needed the same guard as "stale" ([bugs](bugs.md)).

## Three collapses

Each was a client machine, or all of them, whose retries kept its network full after the cause had gone.

| what happened, on 104 machines | why | the cure |
| --- | --- | --- |
| One starved machine fell behind, and stayed so for 90 s. Acknowledgements took up to 55 s | After 250 ms every write went by a connection, at three times the packets | When a second host seems silent too, the client waits longer and keeps to datagrams |
| Long-term storage was slow, and all 24 went from 38,000 packets a second to 97,000. Up to 87 s | A connection has heartbeats, so a held write just waits. A datagram timed out, and its terminal then probed 80 containers twice a second | The client asks after the write, at four times what writes have lately taken, and the host says that it holds it |
| With that, the storm ended by itself, but some writes waited 16 s after it | Hosts answered seconds' worth at once, and some answers were lost | The wait is cut short once other answers are prompt |

All three are tests now, and their cures have been [replaced by one rule each](following-moves.md#the-three-collapses).

A heartbeat for each held write was ruled out on paper: a machine's backlog is a hundred thousand writes or more.

A fourth was found by a test in the simulator. Every answer tells the version of the routes, and the client asked its home for them. A home that was cut off gave the old ones again and again,
in place of the second opinion that would have helped, and writes stalled for 3.5 s. The second question now goes to the host that told of them.

## What it does not do

- At first a secure cluster had none, and named writers used none. Both [came later](encrypted-datagrams.md).
- Events over about 1,300 bytes go by a connection, as does one that follows its writer's last to the same segment before that is acknowledged.
- The end of a long throttle is still a storm, as hosts answer their whole backlog at once.
