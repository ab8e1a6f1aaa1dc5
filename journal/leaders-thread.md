# The leader's thread at 150 hosts

## The problem

In `fenwick-double.toml` on separate machines, [the leader's thread was full before any fault](where-the-time-goes.md#the-table-again-at-9f48b3b0), and a lost zone then put containers on the controllers' machines.
The aim was a third of that thread's time, with no change to the commit's protocol. **It came to two thirds.**

## Failovers spare the controllers' machines

From 30 machines up, the hosts beside the controllers have no segments. But they stood in like any other host, and being idle they were also the ones that nobody doubted.

| option | verdict |
| --- | --- |
| Deal a zone's containers over the other hosts only | Fails by two. A zone of 50 hosts has 100 containers, and the 98 ordinary hosts outside it have room for 98 |
| Count only containers that have segments | Stand-ins would then change with every scale, and every client is told of each change |
| **Reserved hosts stand in for each other, and the rest for the rest** | Built. The two empty containers go to the other two reserved hosts. If the rest lack room, as with uneven zones, all hosts share as before |

When hosts are ranked, room comes first, then this rule, and then doubt. With 150 real hosts and the leader's zone frozen, 2 of the last 100 moves were to a controller's machine.
A container that had to go to a reserved host stays there until it can go home.

## The method

The real workload cannot run on one machine, since its workers need 900,000 sockets. A light load does not do either, because a transaction's shadows then shrink with it.
So [a patch](unfinished/README.md) keeps the cluster real, with 150 hosts and log servers, TLS and etcd, and fakes only the events. Its 6,000 workers poll, and commit every 10 s with forged receipts of 540 shadows in 114 containers. Hosts accept the merges and skip them.
There are no terminals, readers or detours. The controllers are restarted with each build in turn, and their threads' time is read from the kernel.

The machine had 32 cores and was crowded with compilers. The unchanged leader ran 0.65 of the time and waited 0.19 for a core, which is close to the 0.67 and 0.25 of separate machines.

## What each change gains

Each figure is a share of a core at 600 commits a second. The first of each cell is from one cluster, over 8 s, and the others from a second cluster, over 6 s each. Each row adds to the one above.

| build | the leader's thread | waiting for a core | the process | a commit's p99, ms |
| --- | --- | --- | --- | --- |
| before | 0.65, 0.60, 0.58 | 0.19, 0.11, 0.12 | the same | 176, 98, 87 |
| hosts and nodes found by hash, and links updated in place | 0.63, 0.58, 0.58 | 0.17, 0.10, 0.14 | the same | 150, 65, 82 |
| orders in a ring buffer, no list of shadows, and pieces read only when sent | none, 0.54, 0.51 | none, 0.13, 0.13 | the same | none, 143, 64 |
| **a second thread for connections** | none, **0.40, 0.40** | none, 0.08, 0.11 | none, 0.61, 0.61 | none, 52, 49 |

- The second thread without the third row took the thread from 0.63 to 0.49, and the process to 0.74. It costs about a sixth more CPU time, so it is used only while one thread would be two thirds full. It is the hosts' [shards](shards.md), with nothing new.
- The three changes within the second row were not built apart, and nor were those within the third. The second row's gain is within the noise. In profiles, comparing names and reviewing containers fell from 3.8% to 2.3%. They were 10% with hosts stuttering, and that case was not measured again.
- Before the third row, the orders' trees took 8% of the profile and the two needless looks at their pieces 5%.
- In the 10 s after the leader's zone was frozen, the new leader's thread ran 0.43 and 0.55 in its worst second. No commit failed, and their p99 was 1 s. The unchanged build had that fault only in a run in which two thirds of the commits were aborted by a mistake in the patch. It ran 0.60, and 0.80 in its worst second.
- The measured build keyed the evidence's tables through a small wrapper, to save compiling every crate again.

Probes and standbys are served on the main thread, so a leader whose state hangs still falls silent toward them. That follows from the code. The simulator has one thread, and no test hangs the main one of two.

## Where its bytes go

These are the kernel's counts for the leader's sockets, in the run that aborted two thirds of its commits. Those still log their receipts, but have no merges.

| to | MB/s | scaled to all commits |
| --- | --- | --- |
| three log servers: receipts, progress and snapshots | 7.1 | about 8 |
| hosts: orders | 2.1 | about 5 |
| hosts: answers to clients | 0.5 | 0.5 |

That is nearly all of the 15 MB/s of separate machines, and none of it has changed. Each shadow is sent four times, and nothing is sent in vain.

## Wrong guesses

- That judging health would fill the thread on noisy machines, since every node is then accused. With every host and log server paused for 40 ms about once a second, it took 3%, apart from comparing names.
- That looking each shadow's segment up seven times was costly. Only the first misses the cache, and the others take 5 ns each. Copying what they found cost more.
- That 900 real workers at a fortieth of the load would show the profile. They showed only the cost of 150 idle hosts, which is 0.1 of a core.

## What stands in the way

The main thread still has 0.66 ms for each commit, or 1.2 µs for each shadow, with everything else counted in. No function has a tenth of it. The largest are the passes over a receipt's shadows, which together take about a fifth, and queueing, copying and completing 68,000 orders a second.
Checking the vouchers, which no design that keeps them can avoid, takes 50 ns for each shadow, or 0.016 of a core.

| not built | would save, by the profiles |
| --- | --- |
| Sharing an order's pieces with the call that sends them, in place of a copy | about 0.02 of a core |
| Looking only at the containers that have news, in each turn | about 0.015 |
| Encoding an assignment once for all hosts | a few ms for each version, on the second thread |
| One length for each container, in place of one for each shadow | most of the rest, and of the bytes. It changes the commit |
