# On separate machines

## The problem

Fenwick's load for each host, on 5 and 20 virtual machines at 7f1db8b, verified every event but missed the acknowledgement limit of
50 ms at p99. It also scored 17% less on 20 than on 5. The guess had been that small messages would use up the hosts' one thread.
They did not: a host used 0.35 cores, and its profile was flat. The machine as a whole used 1.8, most of it to move packets.

To tell the network's share from ours, each machine also timed connections to a closed port of another, which only the kernels answer.
Under load that took 2 to 4 ms at the median, and 14 to 26 ms at p99. The slowest machines were those whose hypervisor withheld a core or
more. An acknowledgement needs three such trips in a row: to the home, to the owner, and to a log server.

## What was tried

Each is one run of 35 s at the peak load, on 20 storage and 6 client machines, with 29e9862 and a throwaway patch. A container wrote every 4 ms then.
The first four share their machines, and so do the last two.

| | score | a host's cores | ack p50 ms | ack p99 ms | a bare round trip's p99: servers, clients |
| --- | --- | --- | --- | --- | --- |
| as it was, on four cores | 4,942 | 0.38 | 20.6 | 72 | 16, 26 |
| uploads paced to under 100 MB/s | 5,149 | 0.36 | 17.8 | 57 | 14, 17 |
| and relaying every 12 ms, not 4 | 5,221 | 0.34 | 22.1 | 96 | 18, 21 |
| or relaying in two steps, over a grid of 4 by 5, every 8 ms | 5,306 | 0.32 | 29.1 | 74 | 16, 24 |
| as it was, on eight cores | 4,581 | 0.39 | 23.0 | 92 | 31, 50 |
| uploads paced, on eight cores | 4,537 | 0.39 | 22.5 | 104 | 34, 42 |

- **Pacing uploads** looked like the cure in the first pair, and did nothing in the second. The p99 followed the bare round trip. It was left out.
- **Gathering for longer** gained 1%, and cost 4 ms at the median.
- **Two steps** gained 3%, and cost 11 ms. At 80 hosts it should gain more, since by arithmetic it then makes half the calls. But latency is the limit
  that is missed, and one slow container would hold up the answers of its whole column. It was left out.
- **More cores** made it worse: the hypervisor withheld a core from the average machine, against a quarter.
- **Keeping each stream on a quarter of the hosts** would make every message larger. It was not tried: the streams peak at different times, and
  Fenwick's commits are to span 60 hosts.

So the fall in the score with size was not cured here. [eighty-machines](eighty-machines.md) has the full size, and the cures.

## What else the machines showed

- **Clocks differed** by 1 to 3 ms, and one by 12. So a relay's beat does not fall just before the owner's, as it does on one machine, and the two waits
  can add up. The beat has since gone from 4 to 10 ms. On five machines at 298bb05, relaying every 1 ms in its place gave a p50 of 24 ms against 31, a p99 of 76 against 128,
  and the same score. That is one pair of runs, the second with a little more CPU withheld, so it was [tried again](relay-timing.md).
- **A worker's appends are too small for the bypass,** from 20 hosts on, at about 25 KB a call. The logs took 12.6 bytes for each byte there, and 5.9 on five machines at 298bb05.
- **A terminal stalled for 3.5 s** when one of five hosts froze, though the container was served again after 1.3 s. Every terminal that got an error
  opened a connection to ask another host for routes, and there was only one client machine. A terminal now does so only after half a second of errors. With that and
  much else changed, the run stalled for 1.9 s. But the wait also held back terminals whose home was cut off, and an isolation then stalled them for 3.09 s.
  So it now ends as soon as a second container fails. The next run was lost, and the one after that overloaded its client machine and
  stalled for 15 s, so whether this helps is not known. Terminals that reconnect to a network that is dropping packets need a brake, which [came later](terminals-in-trouble.md).

## Hosts that join

Three hosts joined five under load, on one busy machine. They got their share of segments, and yet the old hosts' CPU did not fall. Terminals stayed
where they were, and taking their events in is about half of a host's work.

| cores | an old host, before | after | a new host |
| --- | --- | --- | --- |
| terminals never move | 0.23 to 0.25 | 0.27 to 0.29 | 0.11 to 0.12 |
| **they look at the list of hosts once in 128 calls** | 0.23 to 0.27 | 0.19 to 0.20 | 0.18 to 0.19 |

A terminal that finds a longer list draws a host from it, and moves if that one is new. So each host gets an even share, and no other terminal moves.
Hashing each terminal to a favourite would do that too, but would keep sending it back to a home that it had left for good reason.
