# Eighty hosts, as a secure cluster

## The questions

Release 0.1.0 collapsed on 80 machines within ten seconds, with no fault. Clients now have one budget, nodes no longer poll the registry, and an overloaded host keeps its containers. On one machine, twelve hosts with capped links no longer stay collapsed. That leaves what only the full size can show:

1. Does `fenwick-peak` keep up, with 40,000 clients converging on each container and on the leader's machine?
2. Does a secure cluster of that size start at all? It has never been tried, and 43,000 clients need handshakes, tickets and quota.
3. Where do the packets and the CPU go, on machines where each packet is costly?

The collapse did not show with 80 hosts on one machine, so no smaller cluster would answer the first.

The machines were virtual: 80 of three cores for storage and 80 of two for clients, 3 ms apart. Their traffic goes through tunnels that use the same cores, and processors differ by up to a factor of two. Each row below is one run, of a build without link-time optimisation.

## The first machines, at 2d65b9da

**The secure cluster did not start.** Each node listened on its name but advertised its IP address, which its certificate lacked. The controller said only that no log server had answered. The first guess, that 80 handshakes outlasted a survey's timeout, was wrong: the controller was at 9% of a core. A node now advertises what its certificate names, or says why it cannot.

| workload | outcome | ack p50, p99 | commit p99 | log bytes for each byte | storage requests for each GB |
| --- | --- | --- | --- | --- | --- |
| `fenwick-peak`, no TLS | no collapse; all 8.4 million verified; 6 takeovers | 48 ms, 1.2 s | 12 s | 15.7 | 163,000 |
| `fenwick-wide`, TLS | writers kept up through all three faults, but the stages had delivered 9.6 of 37 million at 190 s. Stopped, and not judged | | | | |

A host sent 49 MB/s to its log servers, 17 to storage and 12 to clients, and the median machine was 92% busy. So transactions were not bypassing the log. Each probe of storage and each listing before a put also asked all 80 file stores. In the first run the leader was deposed twice, and workers timed out of their groups 2,359 times.

## The next question

Lateness no longer sends a transaction through the log, and storage is no longer asked at every instance. Neither shows at its true size with twelve hosts. Is that enough for a secure `fenwick-peak`, and if not, what binds next?

## Other machines, at cb25b944

It was not enough.

| workload | outcome | ack p50, p99 | commit p99 | log bytes for each byte | storage requests for each GB |
| --- | --- | --- | --- | --- | --- |
| `fenwick-peak`, TLS | all 8.4 million verified, 58 s after the load ended; 26 takeovers; longest stall 43 s | 48 ms, 21 s | 14 s | 13.1 | 20,000 |

The two runs of `fenwick-peak` differ in machines and in TLS, so only their counts can be compared.

- **The first three machines give way first.** As the load reached its peak, the leader was deposed for answering in 33 ms where 4 was usual. Hosts 0 and 2 were then found sick, and each took 17,000 to 19,000 datagrams a second, where the median host took 4,500. So traffic still converges on a slow host, by a factor of four. Slowness that is widespread or over has since stopped counting, which has not run at this size.
- **Commits are slow before the cluster is full.** Their median was 90 to 290 ms in the first four seconds.
- **An ordinary host still sends its log servers 21 to 27 MB/s,** where terminals' events account for 11. It sent 49 in the secure evening. The disks wrote 13 bytes for each byte, more than that traffic explains, and the rest is not traced.
- **The tunnels take most of a machine.** On the median one, our processes used 0.63 of the 1.8 cores that were busy. Bytes and packets on the network therefore matter more here than our own CPU.

## What to try next

1. Repeat this run with the present detector, and with 743b04d on the same machines as a control.
2. Count, on a host, why each transaction's append takes the log, and what the datagrams at a slow host are: first tries, retries, enquiries or watches.
3. Give the leader's machine and etcd's fewer segments, since they have less to spare.

## What the machines' network costs

The question: what does a packet cost on these machines, what does a byte cost, and at which load does a bare round trip use up the 50 ms that an acknowledgement has? That says whether to cut packets or bytes. It needs no store, and sixteen machines answer it.

A small program sent 1.1 KB datagrams to random peers, which answered each, and made calls by TCP beside them. Each row is the median machine over 5 s, and each machine received as much as it sent.

| datagrams a second, with answers | TCP | cores busy | round trip p50, p99 |
| --- | --- | --- | --- |
| 200 | none | 0.11 | 2.5, 5 ms |
| 3,750, as a host has | none | 0.71 | 1.8, 5 ms |
| 7,500 | none | 1.06, or 0.68 if sent every 10 ms | 2.0, 6 ms |
| 30,000 | none | 1.42 | 4.0, 23 ms |
| 200 | 39 MB/s in 2 MB calls | 0.47 | 2.5, 11 ms |
| 200 | 40 MB/s in 40 KB calls | 0.75 | 2.1, 15 ms |
| 200 | 1,000 tiny calls a second | 0.56 | 1.9, 6 ms |
| 3,750 | 40 MB/s in 40 KB calls | 1.14 | 1.8, 8 ms |
| 7,500 | 60 MB/s in 40 KB calls | 1.45 | 2.5, 12 ms |

So a call costs as much as 60 KB do, and the tunnel, which is one thread, can carry the job: it needs about 38 MB/s each way. The next question needs the full size: which calls and bytes does the store send beyond that, and is it the network or a node that makes an acknowledgement late? This run counts each kind of call in each process, and times bare round trips beside the store's.

## Where the packets go, at 701e2a64

The load rose from 20,000 to 300,000 events a second between 10 and 30 s, and stayed there until 60 s, with no fault. All 12.4 million events were verified, but the ack p99 was 16 s, and there were 34 takeovers. At the peak:

| on the median machine, each second | needed | seen |
| --- | --- | --- |
| calls with transactions' appends, from a client machine | 300, and 165 for the audit stream | 732 |
| watches, pings and enquiries, from the same | none | 817 |
| detours and pulls, in appends at a host | none | 237 and 146 |
| MB that a host sends to other log servers | 7.5 | 18 |
| MB that it sends to other file stores | 15 | 17 |
| cores busy or stolen: storage of 3, clients of 2 | | 2.0, 1.8 |
| bare round trip, p50 and p99 | | 6 and 52 ms |

- **The network alone missed the limit,** since the client machines were full. Over 40% of a storage machine's work was in the kernel's interrupts.
- **A worker called every host twice,** one second before its tick and at the tick. The second round always took the log, and so did the first while its calls were under 16 KB.
- **The leader sent 2,000 calls of orders and 1,230 to its log each second,** and etcd took 400 manifests.
- **The first moves were needless.** A machine that lost 0.9 of a core to its hypervisor was found sick. Its container doubled another host's load, and that one gave way.

The next question: with each of those mended ([one-round-commits](one-round-commits.md) and the entries that it names), does the evening pass, and how much of the gain comes from keeping objects on their host's own machine?

## The evening, with those mended

The build had the cut-off, orders in bursts, no segments on the controllers' machines, and no move under load for a mild delay. With objects spread, it kept up until 78 s. One machine then lost half a core, was found overloaded, kept its container, and held up every commit. With objects pinned, on the same machines:

| verified | ack p50, p99 | commit p99 | end to end p99 | longest stall | takeovers | log bytes for each byte |
| --- | --- | --- | --- | --- | --- | --- |
| all 37.2 million | 15 ms, **120 ms** | 192 ms | 29.7 s | 2.0 s | 7, of which 6 were due to the faults | 4.7 |

Only the acknowledgements missed. Of bare round trips, 1.2% took over 30 ms. That share was 1.1% from the median storage machine, and 11% from one that lost 0.7 of a core. One client machine lost 0.6 of its two cores, and has 1.25% of the events, so it probably explains the 1.1%. A single starved machine of either kind can thus decide the p99.

The next questions: do the cheaper client and TLS leave starved client machines enough room, how much of their work is the generator's waking for each event, and what breaks in the job's other shapes?

Client machines used 86 to 101% of their quota, as measured from outside. 4.6% of acknowledgements took over 50 ms: 0.9 to 1.3% on the best client machine, 3.2% on the median, and 17% on the worst. Waking the generator once a millisecond, with hosts on one thread, gave 3.2% and was not kept, since it changes the load. The clients' profile is flat. With one stage in a shared transaction it was 10%, and the cluster kept up through the leader's crash in a scale.

The next question: with sends spread out, and slow hosts shedding their segments, which hosts give the late acknowledgements?

In the first 95 s of the evening, on other machines, 2.9 to 4.5% took over 50 ms at the peak. On the median client machine that was 1.1 to 2.5%, and on the six worst 11 to 28%. Two hosts shed their segments. Two more gave up to 0.9% between them: one had lost 0.7 of a core and was not shed, and the other had just restarted and been given its container back. So the limit needs both about a fifth of a core less on client machines, and a keener rule for stragglers.

The last questions for this build: what does the evening give as released, with link-time optimisation and no counters, and does the loss of a zone pass on separate machines with an MTU of 1,500?

## The evening at 29f0ee48

| verified | ack p50, p99 | commit p99 | end to end p99 | longest stall | takeovers | log bytes for each byte |
| --- | --- | --- | --- | --- | --- | --- |
| all 37.2 million | 16 ms, **84 ms** | 191 ms | 31.9 s | 2.2 s | 14, of which 6 were due to the faults | 5.0 |

In calm seconds at the peak the p99 was 45 to 90 ms. It was 200 to 660 ms around moves. The end-to-end time has grown by 2.2 s and is at its limit, which is not traced. Scales that shed segments are the first suspect.

What to try next:

1. Take a fifth of a core off the client machines. A terminal's write costs up to 79 µs there, mostly in cache misses, since it has a task, several maps and several allocations of its own.
2. Stop four containers leaving slow hosts and returning 20 s later. Each move has 3,000 workers connect again. Twice an idle reserved machine was not the successor, so another host's load doubled.
3. Shed segments from hosts whose delay the excuse for CPU work hides.
4. On slow storage, each host took 405 detours and 140 pulls a second, and the stages fell to 40% of their rate. That run was stopped before the storage recovered.

## What the counters of the last runs showed on a second reading

- **A container that came home to a restarted host put nothing for five seconds.** The host first listed every container's objects at all 80 file stores, and began that only once it had a container. Meanwhile every worker detoured, and the host pulled 700 to 900 pieces a second on top of its load. It was late for 16 s, and its merges lagged by 10 s. That, and not shedding, is the likely cause of the longer end-to-end time.
- **A host's own appends predict its late acknowledgements better than probes do.** Of the 13 hosts with the most, 9 took over 8.5 ms to append, where 5.4 was usual. Only one was over the threshold for probes. Seven had four segments of the terminals' stream, where most hosts have three.

The next questions: with an early check and [graded relief](slow-hosts.md#stragglers), how many late acknowledgements do the hosts still cause? And do the others come when several of a machine's workers flush at once?

| from 82 to 102 s of the evening, on other machines | acknowledgements over 50 ms |
| --- | --- |
| the best client machine, which shows what the hosts cause | 0.18%, where it had been 0.9 to 1.3 |
| the median one | 0.64% |
| the six worst | 10 to 55% |
| all | 3.1% |
| all, in a run whose workers spread each flush over 2.4 s | 4.2% |

The container that came home gave 0.1% for 14 s, where it had given 0.7, and 0.03% of the events took over 32 s from end to end.
Acknowledgements are four times as often late while several workers flush, so spreading the flushes looked promising. It gained nothing, and was not kept: the worst machines are full on average, and not only in bursts.
On one of them the terminals took 0.31 of a core, the workers 0.17 and the tunnel 0.86.

The next question: with a cheaper write, and with slow clients' datagrams leaving together, do the slowest client machines have room? The run changes the grid every four seconds, so that each setting meets the same machines.

They had. At the peak 1.3% of acknowledgements took over 50 ms, and 3 to 8% on the six worst machines. The grid gained nothing. For 25 s after each scale or relief, 1.5% of writes met a sealed segment, and about half of those were late.

The next question: now that such a write costs one more round trip, does the evening pass three times running, as released?

It did not. These machines were noisier: a bare round trip had a p99 of 29 ms, where the last set had 20. The build was 0c1cb2ef, with link-time optimisation and no profile. Each row is the only run.

| workload | verified | ack p50, p99 | commit p99 | end to end p99 | longest stall | takeovers | log bytes for each byte |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fenwick-wide` | all 37.2 million | 16 ms, **72 ms** | **775 ms** | 30.3 s | **6.2 s** | 6, all due to the faults | 4.85 |
| `fenwick-shapes` | all 38.0 million | 19 ms, **168 ms** | **5.2 s** | **48 s** | **12.6 s** | 1 | 7.7 |

- **Forbidding detours from a container that is behind was a wrong guess.** One host lost 0.7 of a core for 8 s, and commits stalled in just those seconds.
- **Stages do not catch up after slow storage.** They ran at about 45% of the load during the outage and 55% for the 35 s after it, until the load ended. The logs stayed within budget, at 1,644 of 4,000 MB. The cause is not traced.
- **The ack p99 alternates with a period of 2 s,** between about 45 and 70 ms in calm times. Something that the whole cluster does together every 2 s probably decides the miss. It may be the store, the benchmark, its sampling script or the machines. This is the first thing to trace.
- Hosts that were spared early stayed spared while others became slow, so the limit on relief was reached by 75 s.

## What happens every two seconds

The question: is the period of 2 s the store's, the sampling script's or the machines'? No call that the store counts has it, and one machine does not show it. A quarter of the evening, on 40 machines, is run with and without the script, beside a fine trace of bare round trips.

Neither run had the period, in its acknowledgements or its round trips. With the same load on each machine as in the evening, a second's ack p99 was mostly 25 to 45 ms. So the period needs the full size.
The next question, for 160 machines: which process's CPU time or packets follow it, in steps of 100 ms, and does it show before the store has started? The same run gives the evening's figures without the rule against detours.

**It is the machines'.** With no store running, each machine's tunnel sends 640 packets every 2 s, four for each peer, and all machines do so within the same 200 ms. That takes 68 ms of a storage machine's CPU, and a further 15 ms are stolen.
None of the store's processes follows the period. At the peak, the median client machine's stolen time rises from 13% of a core to 22% in those 200 ms. The store's timers of 2 s and the sampling script were wrong guesses.

These runs are of 9bc8c6d6, built as released, on one set of machines. The trace ran beside 40 s of the first and 20 s of the second, and took 1.3% of a core.

| workload | verified | ack p50, p99 | commit p99 | end to end p99 | longest stall | takeovers | log bytes for each byte | score |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fenwick-wide` | all 37.2 million | 15 ms, **61 ms** | 182 ms | 30.5 s | 2.97 s | 10 | 4.89 | 6,646 |
| `fenwick-wide` | all 37.2 million | 14 ms, **68 ms** | 181 ms | 29.6 s | 1.66 s | 8 | 4.71 | 6,804 |
| `fenwick-peak`, load factor 2 | all 16.8 million | 3.3 s, **18.9 s** | **6.9 s** | **57 s** | **30 s** | 9 | 6.81 | 5,627 |

| cores, on the mean machine at the evening's peak | the store's or the clients' processes | the tunnel's | stolen |
| --- | --- | --- | --- |
| storage, of 3 | 0.38 | 0.95 | 0.11 |
| clients, of 2 | 0.37 | 0.81 | 0.14 |

- In the second run two client machines, with 2.5% of the events between them, had 0.86 and 0.87 of a core stolen throughout the peak. The median one needs 1.16 of its two.
- At twice the load the median client machine was full, with 1.42 cores busy and 0.47 stolen. The median storage machine had 1.89 of 3 busy. The cluster took 420,000 to 480,000 events a second, and did not collapse.
- **An idle host was passed over as a successor.** A host beside a controller had been found slower than most, although it had no segments to shed. So a crashed host's container went to a loaded host, and the ack p99 was 0.2 to 1.7 s for 13 s. Such hosts are no longer counted as stragglers.

The next question, for a quarter of the size: why do stages not catch up after slow storage? `slow-storage.toml` passes on one machine.

At a quarter of the size they never fell behind. So that question needs all 160 machines too, with counters.

That run had slow storage from 45 to 75 s, and was stopped at 120 s, unjudged. The stages ran at about 55% until 100 s, and then at up to twice the load. So they do catch up, but late.

| each second, on the mean host | before | during | 10 to 30 s after | during, at a quarter of the size |
| --- | --- | --- | --- | --- |
| MB sent to log servers | 20 | 53 | 27 | 49 |
| detoured and pulled appends | 5, 13 | 236, 204 | 119, 139 | none |
| cores busy, of 3 | 1.56 | 1.94 | 1.70 | 1.51 |

Slow storage sends the stages' output through the log. That made 68 of the 77 containers fall [behind](../crates/container/src/append/overload.rs) at some time, and one that is behind waits for storage to spare its log. Its workers then detour, and it pulls the same bytes through its log after all: up to 180 MB in 24 s.
Not waiting for slow storage would save the detours, but such hosts' logs took 15 to 30 ms already, and terminals would pay. It was not tried.

## The release

The question: what do the evening, three times running, and the other shapes give with the release's servers and clients?

All seven runs had one set of machines, as it came. It was the quietest so far, so **the gain over the last set is probably more the machines' than the code's.** In the first run a bare round trip had a p99 of 17 ms, against 24 and 31, and the median client machine had 0.05 of a core stolen, against 0.12.

| build | workload | verified | ack p50, p99 | commit p99 | end to end p99 | longest stall | takeovers | score |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f66b026a | `fenwick-wide`: passed | all 37.2 million | 13, 39 ms | 133 ms | 29.5 s | 2.1 s | 10 | 6,972 |
| | **failed** | all | 15, **86 ms** | 258 ms | **40.8 s** | **20.1 s** | 10 | 6,483 |
| | passed | all | 13, 39 ms | 126 ms | 29.5 s | 1.1 s | 10 | 6,950 |
| | `fenwick-shapes`: **failed** | all 38.0 million | 15, **102 ms** | **978 ms** | 30.6 s | **3.9 s** | 5 | 6,513 |
| fc0771c2 | `fenwick-wide`: passed | all 37.2 million | 13, 36 ms | 114 ms | 29.7 s | 1.2 s | 15 | 7,131 |
| | passed | all | 13, 33 ms | 121 ms | 29.6 s | 0.8 s | 9 | 7,180 |
| | **failed**, and could not be judged | | | | | | over 70 | |

- **The stall of 20 s was a bad choice of successor.** One idle host had been found slow, and its empty container had gone to the other idle host. That one then counted as having a guest, so the frozen host's container went to a full host, which could not carry both. Since fc0771c2 an empty container is no guest.
- **That mends the choice, and not the limit.** When no idle host is left, a failed host's load still goes whole to one other, and its segments are spread only 10 s later.
- **In the last run a storage machine vanished for good** at about 126 s, beside the planned freeze, and a second one a minute later. Why is not known. The first had the only copy of its container's objects, so the pipeline could not drain. Every write was acknowledged in the end, but the loss began a storm of moves: [bug 292](bugs/292-a-lost-file-store-moves-sound-hosts.md).
