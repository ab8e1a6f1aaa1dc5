# Late writes, and what a terminal's write costs

## The problem

`fenwick-dense.toml` at half its load kept up until one hiccup, and then never recovered. The terminals' twelve threads stayed full, at 82% in their own code, while no thread of a host was over 0.6 of a core.

A throwaway patch counted the clients' events in such a run, on a virtual machine of 32 cores that lost one or two to other tenants. About 90,000 writes a second were made and 280,000 were outstanding, and **93,000 a second joined the queue for the budget.**
Writes followed one that was being checked on for only a second. After that each ran three loops with timers of their own, so a client's work grew with its backlog. Futures, Tokio and timers were 38% of the threads' samples, against 14% when the hosts were merely slow.

## The options

| option | verdict |
| --- | --- |
| Let writes follow for ever | Each answer would wake all the followers, and the next would at once be asked after |
| Hand the check on to one follower, and poll less | By estimate 2.5 times a prompt write's cost, since each container keeps three loops |
| **One table of writes and one timer for a client, reviewed in the socket's task** | Kept. A late write has no future, and a lone one stays lone for a second |

The rule for what is asked after is TCP's: an answer shows progress, and a later answer makes an earlier write suspect. It deleted following, a future and a timer for each queued datagram, and two loops that polled.

**The run that showed the problem was not repeated,** for want of a quiet machine. On a crowded one, after all hosts were frozen for 2 s at 60,000 events a second, the old build had caught up in 3 s and the new in 4, with the same CPU. That backlog is too brief to show either design's cost.

## Names

On separate machines, hosts are known by name. Each client's first datagram to each host left the fast path, and started a thread for the lookup. A terminal that writes 7.5 events a second to 150 hosts is still meeting new ones after a minute: by arithmetic, a third of the writes of `fenwick-double.toml`.
A process now keeps each name's latest answer, and a client takes it if it is later than its own last reason to doubt a host's address. That needs no time to live. It helps only processes with many clients, such as the benchmark's. A lone terminal still looks each host up once.

## What a write still costs

A prompt write was not made cheaper, so **the aim of 60% of 0.3.0's CPU is still missed.** At 100,000 events a second from 12,000 clients, the terminals' threads took 29 µs an event. That is one run, before these changes, on a crowded machine.
A third was the kernel and a tenth the generator. No function had over 2.6%, and the six tables that a write looks its route up in had about 5% together.

The aim leaves a terminal's write 21 µs on `pipeline.toml`, where its packets and the generator's sleeping alone were measured at 22. So no change inside the client can meet it there. A terminal's event takes two packets, which is the least. A worker takes 17 packets a second for its input, and the rest follow [its calls](subsets.md).

The generator had 12 threads for 300,000 events a second, which those 29 µs fill to three quarters, and a slower machine's 43 to the brim. It now has 18. That was not run at the full load.

## Wrong guesses

- **That any late write is dear.** With hosts that answered after 110 ms at the median, a write cost the same as a prompt one, and a quarter more with a p99 of 550 ms. The cliff was at one second.
- **That hosts dial each other late in a cold start.** They check their links all the time, on the connections that they relay by. The cause was [the order of handshakes](bugs/2161-oldest-handshake-first.md).
- **That client machines keep dialling in a steady state.** Those dials were later stages' workers, which meet each host only once they have enough output.
