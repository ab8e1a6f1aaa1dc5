# Where a short commit's time goes

## The problem

After [the first work on short commits](short-commits.md), `instant.toml` had p99s of 6.2 ms for acknowledgements, 18.6 for commits and 68 from end to end. The limits are 5, 10 and 50.
One whole run now gives **4.8, 12.9 and 55**, and scores 3,672. So the last two limits are still missed, and the score has not recovered.

All figures are single runs with TLS on etcd, on a quiet virtual machine of 32 cores. Unless stated, they are `instant.toml` cut to between 11 and 15 s.
The same build's commit p99 differed by up to 3 ms between runs, and its mean sync by a fifth. A step's mean is far steadier than a run's p99, so gains are given as means where possible.
Commit 7b20fa57 has the trace and the trials. The merge that brought it into the history, 20e78efa, takes none of its code.

## The trace

Every process noted the time at each step of one transaction in five. These are means and p99s in ms, for the last host to answer.

| step | before | now | floor |
| --- | --- | --- | --- |
| worker to host | 0.66; 3.6 | 0.54; 2.4 | 0.2 |
| waiting for the beat | 0.86; 2.6 | 0.85; 1.9 | 0 |
| the host's log | 1.60; 5.1 | 1.53; 3.3 | 0.85 |
| host to worker | 1.18; 4.3 | 0.77; 2.6 | 0.2 |
| worker to gateway | 0.54; 2.4 | 0.41; 1.9 | 0.2 |
| gateway to leader | 0.48; 1.1 | 0.21; 0.6 | 0.2 |
| waiting for the leader's write | 0.43; 1.8 | 0.20; 1.2 | 0 |
| the leader's log | 1.53; 2.8 | 1.21; 2.5 | 0.85 |
| leader to gateway | 0.62; 2.3 | 0.42; 1.7 | 0.2 |
| gateway to worker | 0.30; 1.0 | 0.20; 0.6 | 0.2 |
| **the commit's p50 and p99** | 8.0; 14.4 | 6.2; 11.6 | 2.9 |

The run "before" had 64 segments for half of its time, and "now" for all of it. The floor takes a hop to a sleeping thread as 0.2 ms, which is what the unloaded hops measure, and a sync as 0.5 ms.
The next stage has the events 1.2 ms after the decision. The three ticks alone take 26 of the 50 ms at p99.

No step stands out. About 1.3 ms is queueing on hosts' main threads, 1.0 is waiting for a batch, and 1.0 is waiting for a sync that has already begun, or for the slowest host's.
With the data in memory the median fell to 4.4 ms, but the p99 only to 12.3. That showed that stalls set the tail, and the disk does not.

## What was kept

| change | its gain alone |
| --- | --- |
| No naps while a node serves a quick stage | 1.2 ms of the six hops. The controller uses about a tenth more CPU |
| Two of the leader's entries in flight | 0.27 ms, for 1,130 writes a second in place of 800 |
| Short polls stay on the main thread | Writes that took over 0.5 ms to accept fell from 219 to 25, and hosts' CPU by up to 16%. That trial had no helpers at all |
| Hosts take snapshots together, every 4 s | Not measured alone. The p99 of the host's log fell from 5.2 to 3.3 between the builds on either side |
| Extents without an allocation, no search for a read at the tail, and a buffered encoder | Not measured alone |
| A call's merges are made in steps, and the controller's maps are hash tables | See [the controller](#the-controller) |
| A budget for plain readers' deliveries | Not measured on real processes. See [beside other work](#beside-other-work) |

Each host took a snapshot every 1.6 s, which held its lock for 3.5 ms and sent 800 KB through the log. A commit meets all three hosts, so about 2% of commits met one.
Taking them together makes that share independent of the number of hosts. The price is that a takeover of such a container may replay up to four times as much.

**Two earlier guesses were wrong.** Naps had been cleared by one noisy run. And the sync group had been blamed for 1.7 ms, but it does nothing at a beat of 1.25 ms, which is shorter than its 2 ms of "together".

## What was tried and left out

| trial | commit p50; p99 | end to end p99 | ack p99 | score | mean sync | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| none | 6.2; 11.6 | 52.3 | 4.4 | 3,581 | 0.48 | |
| The receipt leaves with the flush, and hosts tell the leader what is durable | 5.8; 12.0 | 53.7 | 4.8 | 3,720 | 0.58 | It saves 0.94 ms by the trace, which a slower disk hid |
| The leader writes on the hosts' beat, and all share one sync | 6.3; 11.7 | 52.0 | 4.2 | 4,016 | 0.51 | A third fewer syncs, at the same latency. Worth building |
| Deliveries wait until 3.5 ms before the worker's tick | 6.3; 11.3 | 54.8 | 4.8 | 3,938 | 0.53 | The hops gain 0.4 ms. But the host knows the tick only to a millisecond, and a busy stage would miss it |
| Tasks that another thread wakes go first, and sockets are polled more often | 7.2; 16.0 | 61.6 | 5.0 | 3,733 | 0.55 | Worse |
| A flush waits half a beat (an earlier build) | 7.5; 16.4 | 61.3 | 5.7 | 3,424 | 0.60 | The 0.45 ms saved was lost at the log servers, which already sync without a pause |

Sending the receipt ahead puts a commit in doubt before its flush has ended, so every failure of a flush would need a new rule. That did not seem worth a gain which alone meets no limit.

Two larger designs were only worked through.

- **A decision beside the flush** would save about 2.5 ms. But an order may be sent only once its number is durable, so the merges would have to be queued before the flush was known to succeed.
  Every later commit to those containers would then wait for that one worker and its slowest host, and an abort would have to take positions back.
- **Events in the commit's record** would bring the median to about 3.2 ms, and probably meet both missed limits. But the leader would take in 60 MB a second here and send 240, however many hosts there were.
  The hosts must still log the events, so 13 logged bytes for each byte would become 22, on disks where the acknowledgements have 0.2 ms to spare. And a dead host would pin the controller's log.

## Beside other work

| added to the job | commit p99 | end to end p99 | ack p99 |
| --- | --- | --- | --- |
| a stream of 3,000 segments, which gets one event in a thousand | 13.0 | 55 | 4.7 |
| a fourth stage that commits every 2 s | 13.7 | | 4.8 |
| a reader that catches up on 180 MB | 19.6 | 79 | 4.9 |
| twelve tail readers, before the budget | 42.4 | 161 | 5.4 |

The first two cost nothing that shows. On a short beat nearly each event is a delivery of its own, so a dozen readers ask 65,000 a second of each host's main thread, by arithmetic.
Beyond 25,000 they now wait for the usual beat, which protects the stage and costs the readers up to 10 ms. Nothing was done for the reader that catches up.

## The controller

`make bench-commit` at 30,000 commits a second of 30 segments, on three hosts:

| build | p50; p99, ms | the controller's CPU for each commit |
| --- | --- | --- |
| with the buffered encoder | 31; 97 | 28 µs |
| and merges in steps, hash tables, and one charge for each commit | 4.9; 79 | 26 µs |

The median was the hosts' doing. They are the gateways, and made 20,000 pieces' merges at a stretch. The leader now keeps up, at about 80% of its thread, and the work for each shadow is still in its one order.
**The p99 still misses 25 ms, and its cause was not traced.** The benchmark holds 80,000 transactions open, with 800,000 shadows in each container, so one snapshot or sweep of either would explain it.

## Kafka

The same job without the scale or TLS, for 13 s with 32 partitions. Terminals lingered for 1 ms, producers retried after 1 ms, and consumers fetched from one byte. Those settings were a first guess.

| | ack p99 | commit p99 | end to end p99 | commits made |
| --- | --- | --- | --- | --- |
| with fsync | 1,212 | 6,488 | 17,040 | 391 |
| without | 17.3 | 132 | 689 | 3,078 |

## What comes next

1. Build the shared sync. It needs a rule for "together" that follows the beat, and a leader that joins the beat only when it is busy.
2. Serve all of a connection's subscriptions from one task, with one lock for each beat. Deliveries are about half of the main thread's work.
3. Plan and record an object in steps. Each holds the container's lock for 1 ms, about eight times a second in each host.
4. Then try the receipt ahead again.
