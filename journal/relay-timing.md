# When a relay sends, and how much may be on its way to the log

Two waits were tuned on one machine, and were wrong on [several](separate-machines.md). The runs here are single ones of 35 s at Fenwick's peak load for each host,
on virtual machines whose speed varies by the minute, with timers patched in. A bare round trip is given beside each, since the p99 follows it.

## The relay's beat

A relay gathered appends until 2.5 ms before the owner's beat, by the wall clock. That costs nothing if the call arrives in time. With clocks 1 to 3 ms apart, and
a round trip of 2, it often did not, and the append waited twice.

| option | trouble |
| --- | --- |
| Always relay every 1.25 ms | five hosts and 500 clients on one busy machine scored 7,197 and 8,022, against 9,576 and 8,284 |
| Follow each owner's phase, from its replies | jitter is larger than the lead. Not built |
| Have the owner write at once for a call that has waited | with 79 relays it would never wait. Not built |
| **Keep the beat while calls are answered within one, and otherwise relay every 1.25 ms** | a call can still be up to a beat early |

The last needs no clocks to agree. In the simulator, with clocks 2 ms apart, the p99 fell from 21.1 ms to 18.4. It is 15.3 when they agree.

Timing each hop then showed that the owner's socket was left unread for a whole beat even when its container wrote on the half beat. It is now read before every write.

| five hosts, near cc784fa | ack p50, p99 ms | of which at the home: p50, p99 | a round trip's p99: servers, clients | score |
| --- | --- | --- | --- | --- |
| always on the beat | 19.1, 44.9 | 14.1, 37.0 | 11, 37 | 5,810 |
| leaving the beat | 16.0, 45.9 | 12.3, 40.2 | 22, 13 | 5,131 |
| and CUBIC in place of BBR | 17.0, 45.7 | 10.8, 23.7 | 8, 40 | 5,730 |
| or uploads paced to 40 MB/s | 17.2, 39.3 | 11.5, 25.1 | 8, 17 | 5,389 |
| **or reading before every write** | 15.5, 35.7 | 10.3, 24.1 | 11, 11 | 5,656 |

**Our own large packets were not shown to be the tail.** With uploads paced, a round trip's p99 was 8 ms, and without, 8 to 22. What did predict it was the CPU that a machine's hypervisor
withheld: with 40 hosts, a round trip's p90 was 7 to 11 ms from machines that lost none, and 35 to 95 from those that lost a core and a half. Pacing was left out again.

## The window for transactions

A container let transactions have 1 MB in flight to its log. At load factor 4 that is 60 MB/s through a log that answered in 9 to 40 ms, and commits fell 20 s behind while no thread was full.

| option | trouble |
| --- | --- |
| A larger window | on one machine, and behind a slow disk, terminals wait behind it |
| What was acknowledged in the last 20 ms | the same, on one machine |
| **What takes twice as long as a small entry does** | it must be narrowed now and then, to time one |

| three hosts, load factor 4 | commit p99 ms | ack p99 ms | a round trip's p50 and p99 |
| --- | --- | --- | --- |
| 1 MB | 20,092 | 172 | 10, 53 |
| up to 8 MB | 5,424 | 319 | 19, 97 |
| up to 8 MB, with CUBIC | 1,150 | 149 | 12, 78 |

So the guess was half right. The window did bind, but behind it was the machines' network, which was saturated too. There a small entry is slow because of
other traffic, which looks like distance, so the window grew to its limit and terminals paid. The limit is now 4 MB. In the simulator, with a round trip of 30 ms, 500 windows' worth took 5.6 s in place of 16.1, before that change of the limit.

[A later rule](terminals-first.md#of-the-logs-speed) no longer takes other traffic for distance.
