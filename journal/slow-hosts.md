# Slow hosts among eighty

On 80 machines, a slow host took 17,000 to 19,000 datagrams a second where its share was 4,500. A later run with no fault had 34 takeovers. Each figure below is one run or one seed.

## What the datagrams were

The simulator delayed all packets to one host by 450 ms, with 600 terminals, and counted for 4 s.

| hosts | usual | before | with one round trip expected | with two (now) |
| --- | --- | --- | --- | --- |
| 10 | 1,712 | 2,649, with 1,233 enquiries | 2,391 | 1,655, with 3 enquiries |
| 80 | 223 | 582, with 366 enquiries | 388 | 222, with none |

The excess was enquiries. There were no retries, and watches go to other hosts. A budget cannot stop them, since a terminal meets the slow host once in ten seconds, and has earned its tokens from the other 79.
Nor could its own memory that the host was congested, which it gains only by asking. That memory is deleted.
No seed is favoured: a client draws its first seed and its gateway at random. The seven witnesses of the leader are the first hosts by name, which costs each about 40 messages a second.

| option | outcome |
| --- | --- |
| Ask only after a second | Not built. Every lost packet would cost a second, where it costs 100 ms |
| Ask early only after a real loss | Not built. A full queue loses packets too, so the asking would come back when it hurts most |
| Clients name the host that they wait for, and other hosts count those | Not built. It needs no leader, but trusts clients, and needs a threshold that depends on their rates |
| **The leader publishes expected delays, and answers carry them** | Kept. It costs two bytes in each answer. On 80 machines with faults, the leader made 52 such calls a second |

A flag would have made every loss at a mildly slow host cost a second, so the news is a delay. Three mistakes were made on the way:

- A write crosses the slow machine's queue on its way to the log servers too, so it takes two of a probe's round trips.
- A silent host's delay grows as fast as time passes, so a client never asked at all. The wait now has a limit.
- The two bytes made the encrypted answer to a probe larger than the probe, in a cluster with a very high version of the routes. Probes are now padded.

**A write that follows an unanswered one goes by a connection,** so a late host turned its datagrams into relayed calls. A light writer now holds such writes back while the container is late.
The guess was that those calls kept the simulated cluster from recovering from ten times its capacity. But it now recovers with this rule switched off too.

## Why containers moved

The hosts that were found sick answered in 13 to 132 ms where 2.4 to 7 was usual, and the leader in 17 to 75. Their machines had lost up to a core each. Each move doubled another host's load, and that one gave way too.

| rule | reason |
| --- | --- |
| While any node is busy and late, slowness must be 24 times the usual delay | By arithmetic on that run's log, 1 of 19 verdicts of slowness on hosts would stand, and none on the leader. A host that stops for 60 ms in every 100 is still replaced in 2.1 s, at 8,000 events a second on ten hosts |
| A busy machine sheds its containers before it loses the lead | The next controller has a host beside it too |
| No successor is named for a host that says that it is late | Each naming sent an assignment to all 80 hosts, and the leader sent 350 a second |
| A request is late after three times the client's usual wait | At 3 ms apart, a fixed 35 ms had a client machine leave 670 watches a second |

These landed together, and beside other changes. The next evening had 7 takeovers with three faults, 15 assignments a second, and 63 watches.

## Stragglers

A starved host that keeps its container has 1.3% of the events, and so sets the p99. It now sheds its segments, by the path that empties a retired container.
The threshold came from replaying two runs' bare round trips, with a host counted out once it had lagged for 8 s.

| late means over | hosts found | round trips over 30 ms that remain, from 1.33% and 0.84% |
| --- | --- | --- |
| 1.5 times the median and 2 ms | 7 and 10 | 0.93%, 0.75% |
| **twice the median and 2 ms** | 5 and 4 | 0.94%, 0.73% |
| twice the median and 5 ms | 2 and 2 | 0.98%, 0.82% |

So most of that tail is spread over all machines, and no placement removes it.
In another run a host was found slow at low load, looked well while idle, and got its container back at the peak. So a verdict of slowness counts as lagging too.

That threshold missed most of the hosts whose acknowledgements were late, since a write crosses a slow machine four times and a probe twice. A host's own appends now count too.
A keener threshold finds about ten hosts, and emptying ten would give the others a seventh more. So a mild straggler loses only half of its segments, and the odd segments of each stream go to the quickest hosts.
Together with one other fix, that cut the late acknowledgements which hosts cause [from 1% to 0.2%](eighty-secure-hosts.md). The two runs had different machines.

Giving the controllers' machines half a share of segments was built in e0e94392 and removed in bdcfe12c, unmeasured, since reserved machines take none.

## Idle cost

Forty idle hosts used 1.60 cores, and each woke 210 times a second. Probing idle hosts a quarter as often, and fewer reports and link checks, gave 1.34 cores and 130 wake-ups. Both runs were on a busy machine. The aim is 0.80.
Most of the wake-ups that are left find no socket ready, so they are timers. Each host and log server also makes a TLS handshake every second, to exchange revocations.

## What is left

- [Bugs 175](bugs/175-slow-recovery-from-full-packet-queues.md) and [176](bugs/176-slow-recovery-near-the-packet-limit.md) are smaller, and still open.
- A cluster of under twelve hosts has no remedy for a busy host that is less than 24 times as slow as usual.
- A new leader forgets the stragglers, and gives them segments until it has found them again.
- A host that is over two thirds busy on its CPU has its delay excused, so it is neither announced as late nor found to lag.
- A worker's polls each take their own packets at the leader: 900 a second for 3,000 workers.
- Every host keeps a connection to every other, and every assignment lists all hosts. A host that skips an assignment announces new routes even if none has changed.
- `make bench-overload` has not been run with these changes.
