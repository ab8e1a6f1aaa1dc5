# Bounding what a client can make the controller hold and do

An independent check stopped a cluster for good with a token that had no grants. It handed in 49 receipts of 10 MB. The controller counted a receipt in *pieces*, and a
piece could carry 400 bytes of names, so its state outgrew what the log servers could store, and not even an abort could be logged. The same check made the leader change
every 4 s with valid autoscaling settings on eight idle streams. [security.md](../docs/reference/limits.md#what-the-controller-holds) has the limits that came of this.

## Bytes

| option | why not, or why |
| --- | --- |
| A smaller limit on each count | The limits multiply. 100,000 transactions of 400,000 pieces are 240 GB even without names, and each count is needed at its full size by someone. |
| Measure the snapshot, and refuse everything once it is large | It is known only after the harm, and says nothing of whose it is. One client would still stop all. |
| **A bill for each stream, group, transaction and cut, in its owner's account** | Each call costs a few map look-ups. Every test of the state now also checks, after each record, that the snapshot is no larger than the sum of the bills. |

There are two totals, one for what stays until someone deletes it and one for what goes by itself. With only one, a long history of scales would have stopped commits, and an error could not have said whether to try again.
Each is a twelfth of a log server's budget. A server keeps a quarter of its budget in reserve at most, and adds the logs' snapshots to that up to a half, which leaves a quarter for snapshots. The containers need some of it.

Three things were first got wrong.

- **A quota alone does not protect a small cluster**, where the default quota is more than the total. So a client may also hold only three quarters of what the others leave.
- **A client at its limit could starve its own commits**, since each small `begin` would take the room that a large receipt was waiting for. So new things get only three quarters of a limit.
- **The servers' `total_bytes` was the wrong measure.** It shrinks by up to a third as snapshots grow, which would have turned honest commits away. Servers now report their budget too.
  The simulator's smallest disks then left 11 KB, and its scales were refused, so the totals are never under 512 KiB.

A pipeline of 18,000 commits a minute, with three transactions of 1,000 participants and 300 segments all waiting at once, is charged 30.6 MB for a snapshot of 12.3 MB. A client may begin transactions up to 50 MB.
The cost is two new walls. Outcomes are kept for ten minutes, so one client can keep up about 1,100 commits a second. And old segments are [forgotten only once retention has emptied them](bugs/65-old-segments.md), so four streams without a retention that each make 720 a day
reach the default quota in about ten months. An operator can raise both.

## Time

The autoscaler worked out the mean of every window of its history afresh, for each segment and each second. With 4,096 segments and a window of 400 samples that is 1.3 billion additions for one stream. It now keeps 32 points at most, and
uses running sums. The same product of two large things was in eight more places: splitting, merging, a receipt's unknown segments, a commit's carries, its streams that await a scale, a position followed through empty segments, a group's lag, and retention's wait for groups.

Making each step cheap was not enough, since a turn took 256 calls, and describing a stream with a long history rightly takes tens of milliseconds.

| option | why not, or why |
| --- | --- |
| Count units of work | Every loop would need a counter, and the next one to be written would lack it. |
| Send heartbeats from another thread | It was [turned down before](failure-detection.md), and other clients would wait just as long. |
| Make a client rest after a long call | It would delay an honest pipeline after each of its large commits. |
| **End the turn by the clock, and take next from the client that has had the least time** | It covers code that is not written yet. The simulator's clock stands still during a turn, so its runs stay repeatable, and a test with turns of no time reaches the other paths. |

On real processes in the development profile, on a machine with a load of 50, another client committed in a loop:

| beside | before | after |
| --- | --- | --- |
| eight idle streams of 4,096 segments that react within 10 minutes | 3 changes of leader in 15 s, and a slowest commit of 1.9 s | none, and 46 ms |
| 1,500 calls at a time that list and describe a stream of 37,000 segments | not measured | no change of leader, and commits of about 300 ms |
| 110 receipts of 1 MB a second, each aborted, on log servers of 512 MiB | not measured | no change of leader, a slowest commit of 309 ms, and 119 MB of memory |

Some steps are still done in one go. With both totals as full as new things can make them, the snapshot was 92 MB. On the same machine it took 0.9 s to write and 1.9 s to read, and a look at the lag or the deletion of its one stream of 1.2 million segments took 0.3 s.
So a standby now gives a leader one more timeout for each 64 MiB that the servers keep for its snapshot. Replacing such a leader would take longer than waiting for it.

## Rights

A rule cannot say whose a group is before the group exists, so such a call was let through, on the grounds that it would find nothing to act on. But a receipt is kept, and acts later. Checking rights again at the decision would have meant keeping
each participant's grants in the log. Instead a receipt may name only segments and members that exist when it is handed in. Neither kind of id is ever used again, so what was checked is what is acted on.
