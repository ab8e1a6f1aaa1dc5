# The terminals' path, and a beat that follows the stages

[A host's threads](host-threads.md) describes the machines and the shortened workloads. Each figure is from one run.

## The beat

Stages that commit every 10 ms need acknowledgements within 5 ms. Stages that commit every 10 s want few syncs: a beat of 4 ms [costs a fifth of the score](gather-time.md). Both should work with the default settings.

| signal | verdict |
| --- | --- |
| the rate of appends | It cannot tell them apart. A host takes 6,700 a second with short commits, and 3,750 and 13,300 in the two that want a long beat |
| idle CPU | A thinly loaded cluster has the most, and would pay the most for each event |
| a setting in the client | A terminal does not know who reads its events |
| **the commit interval of the stages that a host feeds** | Kept (ec5e7050). A worker's subscription already names it |

The beat is halved, so that hosts with different beats still share syncs. Only a delivery renews it, so an idle stage costs nothing. With short commits on the quiet machine, the ack p50 was 2.7 ms and the p99 5.6, which misses 5.
The beat is the whole host's, so one client's quick stage raises the cost of the others' events there. A plain reader does not shorten it.

A beat of 12.5 ms was tried for the pipeline, in the hope that the urgent thread had left latency to spend. It had not: the p50 rose from 8.2 ms to 10.5, in a run that was also being profiled.

## Datagrams in batches

- A host takes datagrams by `recvmmsg`, and answers by `sendmmsg` from a task of its own, no longer under the container's lock. Ids are in keyed hash tables (5eac6be6).
- One client's answers from one entry share a packet. By arithmetic that saves 27% of the answers in the pipeline, and none where a client has one writer.
- A client sends its datagram at once, allocates less, and guesses the segment before it searches (6dfa66a7).

Sharing first made `answers_that_are_lost_when_a_slow_store_catches_up_are_soon_made_good` take 6.1 s against its limit of 3, since each lost packet held twelve answers. A write that was held for over 100 ms now has its own (855ee10e).

| quiet, µs for each event | ec5e7050 | with these |
| --- | --- | --- |
| terminals, pipeline | 56.2 | 51.2, 52.4, 57.6 |
| terminals, ten hosts | 68.3 | 61.6, 71.0 |
| hosts on one thread, pipeline | 39.1 | 31.2 |

The runs in the second column differ only in the hosts' threads. **The clients' gain is under a tenth, and within the noise.** The hosts' includes TLS in place and other work of the same hour, so these changes' own gain is not known.
Over the same span the ack p50 of ten hosts rose from 6.9 ms to 8.8, on one thread or two. The cause was not isolated. Fewer writes between beats, on which events used to leave early, would explain it.

## What was not built

- **One record for a beat, and one lock.** Neither the lock nor the record's encoding showed above 1% of the urgent thread's profile.
- **A cipher kept for each ticket.** Deriving the keys took under 2% of that thread, and a kept one would be nine cold cache lines.
- **Marks in a hash table.** The search of the tree is the largest item of our own logic, and yet only 2.3% of a host.
- **Several events in a datagram.** Two of 1 KB do not fit in one packet. Smaller ones that are written together already share one.

## Why a terminal still costs 50 µs

Its profile is flat. About 38% is the kernel, of which the largest part is sleeping, waking and setting the generator's timer for each event. Beyond copying, no function outside the kernel has over 2% on the quiet machine.
From the code, an event touches some fifty cache lines of a client that has been idle, and makes over a dozen allocations. A path without a task, with a client's hot state in one place, might save a quarter.
Having the generator wake only twice a millisecond would save more, but that would change the benchmark and not the client, so it was not done.
