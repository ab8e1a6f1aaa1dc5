# What a wide commit costs

*Verifying has since been removed, and vouchers are required: see [pull-after-decision](pull-after-decision.md).*

On [eighty machines](eighty-machines.md) commits fell far behind. This is what workers and commits sent there, and what was done about it.

## Counting first

Eighty hosts do not fit on one machine at that load, but one host's share does. Ten hosts with all 3,000 workers, at an eighth of the rate, have the same 300 commits a second, each with 37 KB for
a host in shadows of 11 KB. They have eight times the polls and subscribers for each host, and the controller's rate of calls was cut to match. A throwaway patch counted frames, and held back replies: 12 ms on average, and 50 for one machine.
It also added 60 ms to each block of an upload, and 180 at one file store. All are single runs, on a machine that was busy with other work.

| for each host and second | at first | the first four changes below | and vouchers |
| --- | --- | --- | --- |
| TCP segments, both ways | 15,702 | 13,814 | 12,450 |
| heartbeats, nearly all for polls in the end | 2,028 | 1,140 | 1,135 |
| appends that bypassed the log, of about 960 | 2 | 710 | 724 |
| commit p50, p99 ms | 497, 741 | 430, 683 | 372, 630 |

- **Every call was followed by a heartbeat,** half a second after its answer. The sender woke once more than it needed to, and did not look whether anything was owed. A worker calls each host a few times in ten seconds, so nothing else hid that.
- **A worker's [trial](audit.md) could last for ever.** It ended at a flush of 8 MB a second, which for the first 512 KB means 62 ms. The slower the store, the more often everyone flushed, and a flush never bypasses the log. The first commit now ends it too.
- **The bypass locked itself out.** It went by the last upload's time. Once that was too long, all events took the log, and made objects of 16 MB, which took longer still. A large object's time is now scaled down, and averaged.
  That gave 404 appends a second. The rest came from recording uploads in order for each stream, and not for the container, since one in ten went to the slow store.
- **A commit could wait two round trips for a host,** twice. A call that is unanswered after 25 ms is now followed by the next. Each repeats the orders of those before it, so nothing has to keep them in order.

**These were not why the bypass failed on the real machines.** With all four, the logs there still took 11.76 bytes for each. The benchmark had told the client that its independent workers ticked together, in order to seed their phases.
Such workers send early and often, and across 80 hosts no call was large enough to be held. Ten hosts could not show it: the limit was 128 KB for a worker, and not for a call. A real crowd now waits until its calls are worth holding.
Before that was known, slow uploads were blamed, and the last call was moved to 1.8 s before the tick. That would have sent a sixth of the bytes through the log, and not a tenth, so it was taken out again.

## No round of verifying

A commit waited for the slowest host three times: to flush, to verify and to merge. The second told the controller only what each host had just told the client.

| option | |
| --- | --- |
| hand in the receipt during the flush, and let verifying wait for the bytes | a host could no longer tell a false receipt from a slow one. Not built |
| hosts tell the controller of every shadow that grows | a message a beat from each host, which is more than the round costs. Not built |
| **each acknowledgement has a keyed hash of the shadow and its length** | kept. Their exclusive or is one word, whatever the receipt's size |

The key is the host's own, and lasts until it restarts. One key for the cluster would survive takeovers, but would be in the registry's backups for ever, and a forged voucher stops a host. So for a second or so after a container moves, commits are verified as before.

**What it gives up:** a participant that hands in an earlier length, with the voucher for that, now commits that much. Verifying would have aborted it. It could always get the same by appending after it was verified, and a merge takes exactly what the receipt names.

With one round left, the controller's calls were halved to 2,000 a second, since its machine has more packets than any other. A thin transaction also keeps its map for the next, where each had asked for two. The look-ups fell from 60 a second for each host to 37.

## Many workers to a segment

A delivery covered 256 KB of a segment, so each of 62 workers got 4 KB at a time. Ten hosts that scaled from 32 segments to two took 110 s to drain, where 30 s is the least for three stages. Filling a delivery from several reads made that 31 s.
The headers are still read once for each subscriber. With fifteen to a segment that was about 9% of a host's CPU, so a shared index was not built for four.

## The stand-in

The leader now times each host's answers to orders. A host that takes 1.3 times as long as a quick one, or is on the leader's own machine, stands in only for want of others. Only a unit test has tried that.

## After a takeover

With all that, on the real machines, commits still ended 0.5 to 1.2 s after a moved container was serving again. In a crash, a freeze and a homecoming alike, that time fitted the bytes that had piled up, 22 to 42 MB by estimate,
going at about 38 MB a second. That is one least window for each round trip to the log, and a new owner has timed nothing by which to widen it. So it now begins with the widest, for 2 s.
A host that is taking over also keeps transactions' appends for up to a second, where it had sent their workers away to probe it with more.

| ten hosts, 18 ms a round trip, one run each | before | after both |
| --- | --- | --- |
| commits in the second of a homecoming: p50, longest ms | 1,173, 2,007 | 306, 733 |
| the longest commit in a freeze, ms | 2,126 | 1,806 |

The machine was busier in the first run, so some of that is noise. Other commits took about 225 ms.

## What is left

- A container's homecoming holds up every wide commit for as long as the takeover lasts, and is outside any grace window.
- A worker learns of a frozen host's stand-in only when it next asks for routes, up to 3 s later. A flush before then takes a second.
- A transaction of 1,000 participants over 300 segments, on ten hosts at 8 ms, took 1,026 ms the first time, with its connections to open, and then 353 to 628.
- Commits that a scale catches are carried with a call for each commit and container, which nothing batches.
