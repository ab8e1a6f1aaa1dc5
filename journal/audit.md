# An audit that cannot see inside

**Problem.** The simulator and the fault tests were written with the servers in view, so they may share the servers'
assumptions. [testing/audit](../testing/audit) was written from the public documents alone.

**What is true?** One way is to model the store, and search for an order that explains the record. But the store tells
each event's segment and offset, so a final read from the head *is* the order. Each promise is then one pass over the
record, and a violation names its event. The final read is not trusted: it is held to every acknowledgement, and to what
every earlier reader saw.

**Killing a client.** Dropping a writer does not stop it, so that would test nothing. Each life of an actor has its own
runtime instead, and dropping that ends tasks and sockets as a kill would. A call is recorded when it is dropped, as
unknown if it had no answer. Some actors are never killed and have no deadlines, since a fresh client would hide a hung one.

**Cleaning up.** Named namespaces outlive a run that is killed. So a run first enters network and mount namespaces with no
name, and makes its nodes' namespaces and disks inside those.

**Staying inside the fault model.** It allows losing another disk once repair is done, but nothing public says when that is.
So one run takes data only from one fixed minority, and repair itself goes unchecked here.

**Results.** `run --seed 100 --faults 60 --clusters 4` ran 240 faults, twelve of each kind, over 2.4 million stored events,
with no violation. The log was throttled at 265 of 1,630 looks. As a control, a whole cluster was put back to an older
copy of all its data: `check --hosts` then found 28,152 acknowledged events missing.

**A false alarm.** The first attempt at that run stopped on seed 101: a frozen file store never came back. The run had been
left in the background, and the store died in the second in which its shell ended. A frozen process left like that, with no
audit involved, died of SIGHUP. Nodes now have process groups of their own, and the wait that hid the death now reports it.

**A finding.** Five more clusters (seeds 200 to 204, 300 faults) broke `OneOutcome` once, on seed 200. A commit was answered
"committed", everything was killed within the second, and a quarter of a second after a new controller led, the outcome was
not yet decided. Nine seconds later it was "committed" again. No event was harmed. The guarantees say that asking again gives the same answer.

## The paths that came later

The load was too light to reach the bypass, or appends that are cut down. It now has bulky transactions that say when they will flush
and often end sooner, a stage that commits every 4 s, a writer of bursts, and a writer that never rests. The nodes' own counts show what
was reached, less whatever a node counted just before it was killed. No metric shows that sockets are read on the beat: in one look,
six of seven hosts had 2 to 7 descriptors in a second epoll set.

Release builds, on a machine that a simulation kept busy. Each run had equally many faults of all twenty kinds. Seeds from 704 kept their data in memory.

| commit | b254da9 | 8fda0e4 | c88565c |
| --- | --- | --- | --- |
| seeds, and faults for each | 700 to 703, 60 | 700 to 707, 60 | 710 to 715, 40 |
| faults | 240 | 480 | 240 |
| events in the final reads | 6,664,530 | 13,091,410 | 7,241,739 |
| commits answered "committed", and "aborted" | 21,788 and 2,931 | 43,663 and 5,868 | 23,642 and 3,135 |
| scales | 1,597 | 3,445 | 1,884 |
| `log_bypassed`, and `bypass_given_up` | 1,051 and 383 | 1,869 and 851 | 1,223 and 403 |
| `shadows_carried_ahead` | 7,942 | 18,183 | 9,680 |
| `append_too_large_for_the_room` | 20 | 59 | 27 |
| until every actor had progressed, median and longest | 6.8 and 36.7 s | 6.8 and 24.6 s | 6.5 and 59.7 s |
| violations | two false alarms | none | none |

There was progress after every healing. The wait for it includes actors that rest, abort or are killed on purpose, and the audit does
not say which was last, so the longest waits are unexplained. The log is now throttled at about seven looks in ten, so a cluster at ease gets less of the run than it did.

**A second false alarm.** Seeds 700 and 702 each failed `Progress` once: a writer with no deadline was refused. Their marks last 3 s, and the records show
events that had been in doubt for 6 and 7 s. Those failed as unknown and stopped the writer, as the guarantees say. The writer that never rests was refused its next
event before it had heard that, and the audit judged only the first error that it heard. It now judges every answer in flight, and excuses only that refusal.

## HTTP, Python, rights, retention and the runbook

A second independent check listed the promises afresh from the documents, and added the clients and faults that the audit lacked.
Python's processes only relay: the load tells them what to write and records what they say, so one checker judges every client.
`node wait` does say when repair is done, so every disk can now be wiped in turn.

**A control that passed.** With a `node wait` that always said yes, all five disks were wiped within a second, and the audit found
nothing. The owners were alive and never read their logs again. Now long-term storage fails during the wipes, and every host and
controller is killed after them. The same control then stalled, and the real command passed.

**A wrong guess.** A reader group that is behind was taken to hold back the stream's head, and seeds 810 and 811 broke `KeptToTheLimit`.
The head moves on, and only positions last longer. Judged by that, both records pass. The guarantees now say so. As a control, a store that waits for no group broke `KeptToTheLimit` ten times in a run of five faults.

**Results.** Seeds 800 to 807, 810, 811 and 815 to 817, at e1de877 and at cc784fa, while the audit grew: 366 faults, 18.8 million events in the final reads,
and 51,661 refusals of what a client had no right to. No event was lost, repeated, reordered or let through. Without seed 815, every actor
had progressed 6.9 s after a healing at the median, and 19.8 s at most.

## The worker that stayed behind

**Seed 815 failed `Progress`.** After a few minutes, healings took up to 97 s, though the actors that never give up needed
26 s at most. The last was always the archiving stage's mortal worker. Once it was behind, each of its lives took about 15,000 events, some 20 MB, into a
transaction in under a second, since appends at leisure get sixteen windows. The throttled log seldom took that before the worker was killed, mostly within 4 s. It came back under
the same name, kept its 23 keys, and began again. They fell six minutes behind, and 120 s after the load had stopped the stage had copied 556,432 of 603,145
events. `StagesExactlyOnce` reported those 23 lanes as unfinished, and nothing as repeated or skipped. The 59.7 s above may have had this cause, but
its record is gone.
Seed 818 then passed. Seed 820, on a debug build of 1702feb, stalled with the same worker last, while the others had progressed in 3.9 s. Its record was not judged.

**The cure.** A new worker now flushes after 512 KB, and then after what the store would take in a second, until that is 8 MB or it has [committed](wide-commits.md#counting-first)
(the trial). Both seeds were run again with `--faults 40`, once each and side by side, on release builds of 7c608e1. Both passed.

| seed | 815 | 820 |
| --- | --- | --- |
| events in the final read | 1,554,919 | 1,762,805 |
| looks that found the log throttled | 532 of 682 | 524 of 652 |
| until every actor had progressed, median and longest | 6.3 and 9.9 s | 7.0 and 16.6 s |

The mortal worker was never the last. Two runs prove little, and the ones that failed had a debug build of the load, so the simulator has the case too:
20 MB of backlog, a log of 4 MB, storage that takes 1 MB/s, and a worker that lives for 3 s. It copies all 5,000 events in about 50 s. Without the trial it copies none in 150 s.

**What is left.** The trial takes room for speed. With 3 s more between two lives the log has drained a little, so a first flush can be quick and end the trial.
The same test then copied 3,628 events in 150 s. With 1 s more it finished. Keeping portions small until the first commit should mend that, but would cost every
new worker its first transaction's bypass, and has not been tried.

## After the work on the disk's queue and on large clusters

At bc20119, `run --clusters 4 --faults 40 --seed 900` made 160 faults over 6.8 million stored events. Every promise was kept, with progress after every healing.

## Datagrams and resets

A third independent check listed the promises afresh. [The audit's README](../testing/audit/README.md) has every check by name.

| promise | what covers it |
| --- | --- |
| Saved, at most once, in order, whole transactions, true kinds of error, budgets, retention, rights | the record, as before |
| Python, HTTP, draining | their own actors and the operator, as before |
| Appends are kept during a takeover; vouchers stand in for verifying | the same checks. A run now says if it reached no lobby, or no vouchers that failed to add up |
| Datagrams may be lost, repeated, late or out of order | **new**: 18 terminals, and a weather for each round |
| Progress where UDP is blocked | **new**: the weather is never healed |
| A secure cluster sends no datagram | **new**: a tap counts every UDP packet |
| Connections may be reset while both ends live | **new**: in one round of three |
| False receipts, power loss, any limit of time, appends without the registry, that a secure host opens no UDP port | not the audit |

The kernel had no netem. So nftables drops, and a raw socket sends the copies.
Weather and resets are drawn after the faults, so old seeds keep their schedules. Only one seed in three has no TLS, so `make test`, on seed 2, has no weather.

**A control that passed, and one that failed.** Copies with one bit flipped broke nothing, since a datagram has a checksum. With that made good, the same seed broke
`AtMostOnce` 593 times. So copies do reach the hosts, and would be seen if they were stored.

**A finding.** Seed 1002, with `--faults 16` on d0ddc9f, broke `Progress` once. Its marks last 3 s, half of the datagrams were lost each way, and a scale took 3.05 s.
A writer with no deadline stopped, saying that an event was too old to check. But its oldest was 2.92 s old, and none ended as unknown: that one was acknowledged 38 ms after the stop.
Every answer was true, and no event was harmed. Stamps lagged by the delay of the last answer, which shortened the window: 4160709 [mends that](bugs.md).
A writer still stops at the first "stale", though a copy in flight may yet prove the event stored. The check is unchanged, so an even seed may yet meet that.

**Results,** on release builds of d0ddc9f, before that cure. Seeds 1002 and 1005 ran before there were resets.

| seed | 1002 | 1005 | 1008 | 1014 | 1003, TLS | 2, TLS |
| --- | --- | --- | --- | --- | --- | --- |
| faults | 16 | 16 | 12 | 14 | 14 | 6 |
| events in the final read | 685,154 | 805,990 | 627,798 | 728,840 | 938,988 | 505,957 |
| datagrams to hosts | 38,111 | 67,063 | 41,227 | 64,926 | 0 | 0 |
| copies, both ways | 54,466 | 92,640 | 66,873 | 129,058 | 0 | 0 |
| violations | that one | none | none | none | none | none |

**Again, after that cure,** at bca6dc9: seed 1002 passed, and so did 1101, 1102 and 1104 with 40 faults each. Seed 1103 broke `Progress`: after some hosts' clocks had jumped two hours ahead and back, two writers in a secure
cluster never went on. The record does not hold their errors, so [the cause](bugs.md) was found by reading. A second review also found that resets could make the audit skip a fault of storage, and that its default seeds never had TLS. Both are mended.

**After the last fix,** at f634eb4: seeds 1103 and 1200 to 1202, with 40 faults each, kept every promise, with progress after every healing. A seed fixes the faults but not their timing, so 1103's pass is no proof of the cause.

## Calls that arrive late

**Problem.** A paused host can pass a call on long after its sender has retried elsewhere, and that lost and repeated events. The audit had frozen hosts hundreds of
times without seeing it, since its clients made hardly any administrative calls.

**Where to stand.** A proxy in front of each host would have to end TLS and be advertised in the host's place, and would then carry the nodes' own traffic too. The load instead gives
the public client a machine whose connections go through the audit, inside TLS. That needs no root and works with any cluster, but it leaves Python's calls alone. Only the frame's header is read, so
the change of every administrative message needed no change here.

**Which copies are fair.** Copying any call would make true answers false: a write that was heard to be "not applied" would be stored by its copy. TCP makes no such copy. So a call is copied only if its sender heard
nothing, or heard of success, as it would have from a retry.

**Before and after.** All are debug builds, on a machine that was shared with other builds. The counts are violations.

| | 743b04d, seed 2, TLS | 743b04d, seed 3 | with the fixes |
| --- | --- | --- | --- |
| a setting or a stream's or group's existence changed by itself | 310 | 516 | 0 |
| events lost to a limit that had been turned off | 507 | 1,730 | 0 |
| a group's life gave an input twice, or not at all | 14 | 9 | 0 |
| a reused name repeated or lost an event | 974 | 1,640 | 0 |
| a write was acknowledged after a deletion | 16 | 56 | 0 |
| a commit that had happened was called "not applied" | not yet tried | 97 | 0 |

The last column is five runs, on commits from d3bcb8d to 9e4b31a. None was repeated.

| seed | 2, TLS | 1301, TLS | 1302 | 1304, TLS | 1305 |
| --- | --- | --- | --- | --- | --- |
| faults | 6 | 20 | 26 | 26 | 20 |
| late copies | 14,922 | 45,999 | 64,514 | 61,166 | 49,056 |
| administrative calls | 1,800 | 4,914 | 6,633 | 6,242 | 4,720 |
| longest wait until every actor had progressed | 9.3 s | 21.1 s | 25.5 s | 17.7 s | 21.9 s |

Seed 2 took 89 s, against 91 s before. Seed 3 of 743b04d also showed [a client that waits for ever](bugs.md#found-by-delivering-calls-again-in-the-audit), which has since been fixed.

**A check that assumed too much.** Seed 2 of 743b04d once saw a revoked token write, 72 ms after its revocation, while connections were being reset. The check had taken a denial for the word of the host that the client
was pointed at. But a client that has connected goes on to any host, so one that had not yet heard of the revocation could be counted as having turned the token away. The record does not say who denied, so
that cause is inferred. The check now also waits until each host refuses a connection with the token, and then requires what it did before.


## Faults that aim at failover

A fourth independent check listed what verdicts, successors, pushed routes and encrypted datagrams had added to the promises. The audit's faults were all or nothing, and none was timed to fall inside a move.
It now also has nodes that stutter, a host that is cut from one role, moves whose owner or successor is frozen or killed, and named terminals. The new faults are drawn last, so old seeds begin with the faults that they always had.

A move is over in tens of milliseconds, so the audit watches the controllers' logs for the drain, and strikes within 150 ms of that. At first it struck four times in a row, but most hosts were then sick, and little moved. It now waits for a whole cluster before each strike.

All runs had `--faults 0 --failover-faults 9`, on debug builds and a shared machine. The last two came after that change and the fix, so 1701 had other faults the second time, and its pass is no proof of the fix.

| seed | 1700, TLS | 1701 | 1701 | 1702, TLS |
| --- | --- | --- | --- | --- |
| longest wait until every actor had progressed | 11.5 s | over 120 s | 12.5 s | 27.4 s |
| violations | none | [`Progress`](bugs.md#found-by-aiming-the-audit-at-failover) | none | none |

Seed 1700 counted 95 moves, 68 takeovers by a successor that had replayed the log, and verdicts on six hosts, two log servers and a leader. Its hosts also counted 1,906 datagrams as forged, though the audit only repeats them. By the code, those are probes in the clear from the clients whose calls are delivered late.
The audit adds their TLS itself, so they take the cluster for an insecure one, and in a secure run only the other clients write by datagram.
