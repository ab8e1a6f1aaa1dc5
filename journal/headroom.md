# Room for a backlog

## The problem

In `make squeeze` each machine carries 4,000 packets a second each way. After the leader's machine had been choked to 1,000 for 4 s, latency was normal only 11 to 14 s later, where 5 s is allowed.
Counters by port had not shown why. So every packet was captured, and named by the call that it carried or acknowledged.

**The case of the leader still fails,** in five runs of six. The other two cases now pass.

## What crosses the leader's machine

These are packets a second, in plus out, from one run of bf035406 on eight busy cores. The choke lasted from second 8 to 12. Rows are rounded, and small kinds are left out.

| | before (7) | 12 | 13 | 14 | 15 |
| --- | --- | --- | --- | --- | --- |
| all in, of 4,000 | 3,710 | 4,130 | 3,910 | 3,900 | 3,280 |
| all out | 3,530 | 2,770 | 3,960 | 3,600 | 2,990 |
| terminals' writes and retries, with answers | 960 | 990 | 2,720 | 1,290 | 1,490 |
| enquiries, with answers | 0 | 1,780 | 940 | 30 | 70 |
| opening and closing connections | 80 | 1,460 | 910 | 430 | 300 |
| TCP's retransmissions | 0 | 400 | 200 | 90 | 10 |
| watches and pings, with answers | 70 | 200 | 190 | 430 | 120 |
| log entries, with answers | 1,220 | 30 | 110 | 370 | 470 |
| checks that the leader still leads | 360 | 10 | 10 | 10 | 90 |
| orders | 350 | 0 | 10 | 120 | 0 |
| probes | 470 | 0 | 10 | 40 | 200 |
| bare acknowledgements, of all the above | 1,360 | 1,150 | 1,300 | 2,060 | 1,370 |

**The fastest possible drain.** About 7,600 packets must come in beyond the usual: 2,000 in the queue, 1,300 writes again, 900 enquiries, 2,400 for 600 workers' new connections, and 1,000 calls.
With the usual 3,300 going on, the spare 700 take 11 s over that, which is what had been measured. If only the terminals' 480 went on, it would take 2.2 s. For 5 s, the usual traffic must fall to 2,500, at least while there is a queue.

No one kind is large. The log does not catch up in many packets, as had been guessed. It sends next to nothing, because with a round trip of a second no connection lasts until its first answer.

## What was changed

| finding | change | evidence for this change alone |
| --- | --- | --- |
| All hosts checked their links in the same order and at the same pace, so 79 called one host at once | Each starts at a random place | Among 80 simulated hosts with no fault, a queue of 40 ms went round the cluster. The p99 fell from 60 to 17 ms |
| A container's return made two changes of routes. Each had 1,800 watches answered and renewed in 100 ms, and the takeover took 110 to 150 ms | Long watches hear of a planned move over 800 ms, and are renewed 150 ms apart | The p99 in the second of the return fell from 171 ms to 23 to 29, together with the other changes |
| A takeover surveyed all 80 log servers, and its next steps waited behind their answers | It asks the nearest nine first | The simulated takeover had taken 220 ms. Connecting to all beforehand (d4bf2eac, removed in 9cb0873b) gave 147 ms and a p99 of 87 ms. The four tests of chokes then passed, but by their draws: on later commits the choke of an owner's machine fails at 80 hosts, with a p99 of 172 ms in the sixth second. The likely cause is that `await_witness` still surveys every server |
| Every worker closed its connection to a host with a verdict, and later opened another | An idle one is kept | By count, ten packets and a handshake for each worker |
| A log sent 100 entries a second to each server, however full the queue | Small entries share packets while answers queue | 10 to 16 sends a second at a delay of 200 ms, in a unit test |
| A handshake and the first call shared one timeout | A slow handshake counts as an answer | Not measured |
| A try that failed just after the client had reconnected paused for up to 10 s | Trouble is no older than the last reconnection | Catching up after 50 s without any of 80 hosts fell from 12.8 to 9.7 s |
| A call that waits for a leader cost 3.4 messages a second | Hedges wait an eighth of the call's age, and a gateway holds a call for up to 900 ms in a long outage | 3.2 with the first, and 2.3 with both |

At first every move between two listed hosts counted as planned. Clients of an owner that had lost its quorum then heard 450 ms late, so only a move to a host without containers does.

Pacing in every connection, by the time that its calls take, was not built. A long poll would have passed for a queue, and delayed the next commit.

## Runs of the squeeze

These are all the runs with those changes, but for the last rule on planned moves, on eight cores of a virtual machine whose host took away up to 1.8 of its cores. No run reported a wrong or missing event.

| choke | seconds from its end to the first whose p99 stayed under 50 ms |
| --- | --- |
| none | both runs passed |
| machine 5 | 0, 0 and 0 |
| the leader's, where a standby took over during the choke | 2, 6 and 7. In the last of those, the backlog had gone after 3 s, and one later second had 63 ms as the container went home |
| the leader's, where it kept the lead | 6, 10 and 14. In the last of those, the backlog had gone after 8 s |

[Bug 176](bugs/176-slow-recovery-near-the-packet-limit.md) says what to try next.

## Detours under overload

On 80 machines with slow storage, each host took 405 detours a second. A container that had fallen behind held hurried appends for their objects, so every worker made a detour, and the container then had to pull those through its log as well.

| option | |
| --- | --- |
| Remember throttling for longer | A worker calls each container once in 10 s, so it would always learn too late |
| Ask the host before each detour | That adds a round trip to every detour from a frozen host |
| Let the holder refuse | The events have then crossed the network twice already |
| **The host says so, as the append arrives** | Built. It is a heartbeat with the call's id, and is sent only if the append waits while the throttle limits the container |

The price is that a commit waits for a throttled container, where it had gone round it. If that host then freezes, the commit waits for the failover.

At first the notice was also sent for an append that waited for an object or behind pulls. **That was a regression on 80 machines.** One host lost 0.7 of a core for 8 s, got no detours and held up every commit: the stall was 6.2 s, and commits took 775 ms at p99.
With detours, two such hosts had cost 0.6 s and 191 ms. So the notice is now for the throttle alone, a form that has not run on real machines.

**Slow storage is not cured.** With the wider notice and storage at a fifth for 30 s, the stages ran at 45% of their rate. They ran at only 55% for the 35 s afterwards, until the load ended.

## Overload

`scripts/bench-overload` gave the servers two cores, with TLS, etcd and data in memory. Each cell is one run of one factor, of either of two builds an hour apart, while other work ran on the same virtual machine. No log changed hands, and the logs took 3.5 to 4.0 bytes for each byte.

| events a second at the far end, when offered | 1 time | 2 times | 3 times | 4 times | 10 times |
| --- | --- | --- | --- | --- | --- |
| four runs at once, on different cores | 42,100 | 47,100 | | 42,100 | 43,200 |
| one run at a time, on the same cores | | 34,800 | 52,100 | 51,900 | 52,400 |

So the rate does not fall as more is offered. But **the limit of 90% has not been shown:** the first row has 89% at 4 times, and the second 66% at 2 times.
That run lost the most CPU to the machine's host, 305 s where the others lost 1 to 183, which is the likely cause. Its backlog, and that of the run at 3 times, which was given 92 s of work, ended too late to judge the recovery.
In the other six, acknowledgements took 13 to 15 ms at p99 from 10 s after the backlog, and no commit over 20 ms.

## Idle cost

Each timer of over 64 ms probably wakes tokio twice, since its wheel first moves the timer to a finer level. The leader was never idle, since every host asks it for compaction work, so its seven witnesses probed at the full pace.

| forty hosts | all cores | hosts' | wake-ups a second of a host |
| --- | --- | --- | --- |
| bf035406, on another machine | 1.03 | 0.70 | 117 |
| probes every 400 ms, an idle leader, timers on a grid of 200 ms, no timer after a lone call, and no handshakes for gossip without news | 0.73 | 0.50 | 91 |
| two more timers on that grid, and an hour of other changes | 0.60 | 0.39 | 71 |

The aim was 0.80. At first no call that was answered at once had a timer. Each call then woke its connection's task again, and a client's 60 slow calls ran without a turn for anything else.

For a while a takeover surveyed only the nearest log servers. That was undone: the same answers are the evidence of a ledger that a stale registry has lost, and another owner's ledger can lie anywhere in the ring.
