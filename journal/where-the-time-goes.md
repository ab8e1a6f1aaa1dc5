# Where the time goes at twice the peak

## The questions

`fenwick-double.toml` had never run. On one machine all nodes and clients share 32 cores and a loopback network, and the simulator counts calls but not what they cost. So only separate machines could answer these:

1. At a fifth of the size, with the same load on each machine: does a secure cluster with keepers, shards and stand-ins start, verify every event and meet the limits? How long do its machines compute, send, write and wait?
2. At the full size: what grows with the number of machines, and what does losing 50 hosts at once cost?

## The method

The machines were virtual, taken as they came, and 2 ms apart when idle. Their network is a tunnel on their own cores. Hosts had four cores. Builds were plain, with TLS and etcd.
Each second, a script on each machine read the kernel's counts for every thread (running, and waiting for a core), the network and the disk, and it timed bare UDP round trips to the others. The phases come from the benchmark's history.

Two tries at the full size with 160 client machines never reached time 0. In both, some of the 311 machines lost their links, and the second showed [faults of ours too](etcd-at-scale.md). So the full size below has two load parts on each of 80 client machines of four cores. The fifth has 32 of three cores, with one part each.

## The table

Each column is one run. Both verified every event, and both **failed**. The fifth is of 441d3de7, and the whole of a2ee2f7d with the changes for etcd.

| | the limit | a fifth: 30 hosts | the whole: 150 hosts |
| --- | --- | --- | --- |
| events verified | | 7.76 million | 38.76 million |
| **the run, to the last event's delivery** | 100 s: 70 of load, and up to 10 at each of three stages | 102.6 s | 172.9 s |
| writes acknowledged, by half, 90% and all of the load parts | 70 s | 70.0, 70.2, 70.3 | 123.8, 124.0, 142.5 |
| stage 1 has read its last event | 70 s | 71.0, 71.1, 71.3 | 143.5, 143.6, 143.7 |
| stage 2 | 80 s | 84.9, 85.6, 85.9 | 153.8, 153.9, 154.3 |
| stage 3 | 90 s | 93.8, 94.5, 95.4 | 162.4, 163.1, 163.4 |
| the final reader | 100 s | 102.2, 102.6, 102.6 | 171.1, 171.8, 172.9 |
| **a bare round trip** at the peak, before the fault: median, p99 | | 2.1, 20 ms | 7 to 11, 260 to 450 ms |
| **a write:** median, p99 | two round trips and a sync: 5 ms, or 20 at the whole's round trip | 13, 198 ms | 723 ms, 56 s |
| writes over 50 ms before the fault, on the median client machine | | 1% | 25% |
| **a commit** before the fault: median, p99 | the same | 14, 120 ms | 560 ms, 5.1 s |
| the zone's last container is served, after the freeze | | 2.7 s | 17 s |
| the longest write | | 8.2 s | 118 s |

This is what the median machine did at the peak, before the fault, in cores. "Sending" is the tunnel and the kernel's network interrupts. The kernel's own total of busy time is up to half a core more than the first two columns.

| | computing | sending | stolen by other tenants: median, p90 | idle | threads waiting for a core | disk busy | sent each second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a fifth: a host's, of 4 | 0.44 | 0.50 | 0.13, 0.81 | 2.4 | 0.07 | 12% | 25 MB, 5,800 packets |
| the whole | 0.55 | 0.60 | 0.52, 1.66 | 1.8 | 0.25 | 16% | 26 MB, 7,900 |
| a fifth: a client's, of 3 | 0.41 | 0.41 | 0.14, 0.48 | 1.8 | 0.14 | | 11 MB, 4,800 |
| the whole, of 4, with twice the load | 1.15 | 0.74 | 0.54, 1.64 | 1.1 | 1.42 | | 26 MB, 13,000 |
| the same, once writes are late | 1.83 | 0.68 | 0.38, 0.96 | 0.5 | 2.09 | | 18 MB, 13,000 |
| a fifth: the leader's one thread | 0.19 | 0.32 | | | 0.02 | | 2 MB, 3,300 |
| the whole | **0.76** | 0.76 | | | **0.23** | | **31 MB**, 11,200 |
| etcd's member: a fifth, the whole | 0.14, 0.51 | | | | 0.02, 0.74 | | |

## Why the last were last

- **At a fifth, machines mostly wait,** for round trips and for the stages' ticks. The long stall was one slow machine: it had 1.7 cores stolen, was given a third container, and kept all three for 13 s as "overloaded". While the zone was out, ledgers had two servers and needed both, so each write waited for the slower.
- **At the full size the leader is busy.** Its thread was full before the fault, and its bytes grow with the square of the size. After the fault, three leaders in turn were deposed for not answering, and each change stopped moves and commits for 3 to 5 s.
- **Then the client machines are busy,** since a late write cost more than a prompt one. The generator was itself late with 68% of events, and the backlog outlasted the load by 54 s.
- **Every load part waited for one host** until 124 s. That one still sent 11,000 datagrams a second, three times its usual number, 40 s after the load had ended, so it was busy answering repeats and enquiries. The median host was never full: its busiest thread used 0.35 of a core.
- **The tail from 124 to 142 s** is the two load parts on the director's machine, which had two of its four cores stolen.

With 930 cores busy at once, these machines' own round trip has a p99 of five times the workload's limit for a write. No store can pass on such a set, but ours need not collapse on it.

## The next questions

Transactions now use [subsets of the hosts](subsets.md), [a busy leader](busy-leader.md) stays in place, [late writes](late-writes.md) cost less, and no survivor gets over half as much again. Only the simulator and one machine have shown any of that. Do the same two runs still stall and collapse, and what binds now?
And can 20 hosts of eight cores carry the evening, which needs 80 today? One machine cannot say, since its network is free.

## The table again, at 9f48b3b0

Each column is one run, by the same method and on new machines, so a difference may partly be the machines'. Both verified every event, and both **failed** again.

| | the limit | a fifth: 30 hosts | the whole: 150 hosts |
| --- | --- | --- | --- |
| **the run, to the last event's delivery** | 100 s | 103.1 s | 166.9 s |
| writes acknowledged, by half, 90% and all of the load parts | 70 s | all within 0.1 s of each other | 107.1, 112.8, 142.6 |
| stage 1 has read its last event | 70 s | 71.0, 71.0, 71.0 | 138.8, 139.7, 142.8 |
| stage 2 | 80 s | 84.8, 85.5, 86.6 | 148.0, 148.5, 149.2 |
| stage 3 | 90 s | 93.8, 94.6, 95.0 | 156.1, 157.3, 158.1 |
| the final reader | 100 s | 102.3, 102.7, 103.1 | 164.8, 166.3, 166.9 |
| **a bare round trip** at the peak, before the fault: median, p99 | | 2.0, 26 to 50 ms | 9 to 11, 260 ms |
| cores stolen from a host's machine: median, p90 | | 0.10, 0.77 | 0.73, 1.92 |
| **a write:** median, p99 | 5 ms, or 20 | 13, 92 ms | 792 ms, 46 s |
| writes over 50 ms before the fault: the median client machine, the worst | | 0.3%, 40% | 25%, 99% |
| **a commit** before the fault: median, p99 | the same | 13, 93 ms | 311 ms, 5.4 s |
| a commit while the zone is out | | 15, 74 ms | 8.6, 47 s |
| the longest write | | 2.5 s | 99 s |
| a host's machine: computing, sending, idle | | 0.37, 0.45, 2.6 | 0.57, 0.61, 1.6 |
| a client machine: the same | | 0.36, 0.40, 1.9 | 1.21, 0.73, 1.2, and 1.87, 0.72, 0.6 once writes are late |
| the leader's thread: running, waiting for a core, MB sent each second | | 0.20, 0.02, 1.6 | **0.67, 0.25**, 15 |
| changes of leader, where the fault needs one | | 1 | 2, and it was 4 |
| CPU seconds of servers, and of clients | | 1,014 and 940, from 1,160 and 1,282 | 13,457 and 14,381 |

**At a fifth,** a lost zone now costs two seconds and the next is normal, and the run is within 3% of its limit. A write takes 2.6 times its limit. The p99 is that of the few client machines that lose one or two of their three cores. The longest write still misses the workload's 2 s.

**The whole still collapses.** These stand in the way, in this order:

1. **The machines.** Before any fault, a bare round trip's p99 is 260 ms, and a tenth of the hosts have lost half their cores. The store must not collapse on them, but a pass cannot be shown there.
2. **The leader's thread is full before the fault.** Its bytes have halved, but its [work for each shadow](busy-leader.md) has not. Subsets narrow a transaction's hosts but not its shadows, of which it still has up to 556, and a host still had 6,500 sockets. One length for each container, in place of a record for each shadow, is now justified by measurement.
3. **A lost zone gives the controllers' machines containers,** five in this run, though they are otherwise spared. The new leader's machine then had 3.1 of 4 cores busy, its thread waited for a core half the time, and etcd's threads 2.3 seconds in each. Half of the 100 takeovers were done after 4.5 s, and nearly all after 11.
4. **Late writes still fill the client machines,** and each still dials about 100 connections a second.

## The evening on 20 hosts

One run of `fenwick-wide.toml` with 20 hosts of eight cores and 80 client machines of two **fell behind from about 250,000 events a second,** with one host crashed. It was stopped at about 130 s, with over 3.5 million writes waiting, and was not judged.
A host's machine then moved about 100 MB and 23,000 packets a second each way, and had four cores idle. The host's busiest thread ran half the time. The tunnel, which is one thread, ran 0.6 of the time on the median machine and 0.89 on the worst, and dropped packets.
So the network was the likely bound. [Later runs](the-evening-again.md) measured it without the store, and repeated the full size.
