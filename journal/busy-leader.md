# A leader that is only busy

## The problem

In the first run of `fenwick-double.toml` on 150 separate hosts, the leader's thread was full before any fault. It ran 0.76 of the time and waited for a core the rest, and its machine sent 30 MB/s.
After a zone was lost, standbys deposed three leaders in a row with "the leader does not answer". Each change stopped moves and commits for 3 to 5 s.
One run of 90 hosts and 2,100 workers on a crowded 32-core machine did the same without a fault.

## Why a live leader was deposed

Witnesses found no fault in any of the three, and that was the clue. These causes come from reading the code. The simulator has tests for the second and third.

1. The controller ran as the runtime's main future, which has a turn after every 61 tasks. A busy leader's turn takes 10 to 30 ms. So with 3,000 tasks ready, each connection waited for 50 turns. The simulator runs it as a plain task, and so never showed this.
2. A witness's probes are served ahead of those tasks. It found the leader prompt, so the leader did not think itself overloaded and sent no beacon. The standby's connection was not served ahead, and fell silent.
3. The last chance was a new connection within 25 ms, and each step of its handshake waited behind the backlog.

| option | verdict |
| --- | --- |
| Run the controller as a plain task | Built. It has one turn for each round of its connections, which also makes its batches larger. |
| Serve a standby's connection ahead | Built. It is one line, and what hosts do for the leader. |
| Believe witnesses that hear the leader | Built, for 3 s. A leader that has lost its standbys and its log servers, and not its hosts, is replaced that much later. |
| Believe a beacon for longer | Rejected. A leader that freezes under load would be replaced later too. |
| Health and placement in a task of their own | Not built. They already come first in each turn. They waited for the connections that bring their news, as such a task would. |

The first guess was that beacons lapsed during snapshots. Witnesses would then have found the leader silent too.

## What it sends

The machine sent 15 MB/s in its calmer seconds, 50 in others, and 60 to 100 with the zone out. The shares below are computed from the encodings, for 600 commits a second of 550 shadows each. They were not measured apart.

| what | MB/s | now |
| --- | --- | --- |
| receipts and progress, to three log servers | 7, and up to half as much again in snapshots | the same |
| merges | 5 | the same |
| the same merges again, since a call that was 25 ms late was followed by one that repeated it | up to five times that | only orders that someone awaits cause a repeat |
| sweeps: 6,000 open transactions listed to 300 containers each second | 5 | 0.8, with one sweep in 7 s |
| assignments: 15 KB to 150 hosts for each of up to 8 versions a second, and again for each stale report | up to 36 | one out to each host at a time |

Repeats fed on themselves: a leader that read its answers late sent more. Encoding a sweep as a bitmap would save more than the longer pause does, but changes three stored formats.

## What still binds

With 60 hosts, 2,100 workers and 512 segments on one machine, the leader took 0.28 of a core for 210 commits a second, or 1.3 ms each. The profile is flat: the kernel has 16%, and no function over 5%.
Most is work for each shadow and each order, in checking, queueing, copying, encoding and completing it. None of the changes above reduces that. One length for each container, in place of one for each shadow, would.

With nine hosts at Fenwick's load for each, a watch on etcd counted two writes a second for each host. Of 287 in 15 s, 132 were log servers' marks, 91 logs' records and 44 manifests of objects.
So truncations are a third. Delaying those that move a checkpoint would lengthen every takeover's replay, and they were left alone.

## What was not measured

No run of real processes has compared the builds, so no change has a measured gain, and the first cause is unconfirmed. The new tests have not been seen to fail without their rules. Bugs [2300](bugs/2300-new-standby-and-a-swamped-leader.md) and [2301](bugs/2301-late-move-without-the-registry.md) are open.
