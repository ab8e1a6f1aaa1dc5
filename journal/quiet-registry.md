# Taking the registry off the steady path

## The problem

On 80 machines the cluster collapsed with no fault, and it began on the machine with etcd's leader, which was half busy before any load.
Forty idle hosts, each with a log server, made 426 requests of etcd a second. Each defence against a [stale registry](bugs/73-no-witness.md) had brought a poll of its own:

| who | asked | how often | grew with |
| --- | --- | --- | --- |
| every process | each member of etcd, for its incarnation | each second | the hosts |
| every log server | for all marks | each second | their square |
| every process | for all boots | every 5 s | their square |
| every process | whether the member with its watches was alive | after 750 ms of quiet | the hosts |
| every owner | for all marks, before and after | each truncation | their square |

A request that was unanswered for 250 ms was also sent again, and again every 250 ms. Whichever member answered took over all the process's watches. So a slow etcd got several times the requests.

A trial that only stretched these timers showed what there was to gain, and was unsafe: the rule for witnesses rested on those reads.

## One idea: check when the session changes

A restore restarts the registry, and that breaks every connection. A *session* is a process's unbroken use of one connection. Whatever was checked in a session stays checked until it ends, and a process can tell that it has not ended without asking.
The one other way back is that someone writes old values over the keys of a running registry. Those are writes, so watches see them, and the store counts them.

**Records are followed.** `Registry::follow` keeps a copy by one watch for each process. With etcd the events carry the values, so a change costs no request, where it had cost each watcher a listing and two more requests. The copy is read whole when its watch breaks.

**One keep-alive is left.** A frozen member looks like a quiet one, so a process that has had no answer for three to four seconds makes one small read.
A progress request on the watch would be cheaper for etcd, but a member that is stuck on its disk still answers it.
The cost is that an idle process's watches leave a frozen member after 4.1 s, where they took 1.0 s. A process that makes any request leaves after 0.3 s.

## Marks

A busy server's write is a compare-and-set on its last mark, so it proves by itself that the registry has that mark. What the listing added was the *total*, by which an idle server notices a stale registry.

| option | why not |
| --- | --- |
| Let idle servers notice nothing | The runbook promises that they do. They would also take a roll's entries on the stale registry, and then refuse the right one |
| Every server watches all marks | 6,400 events a second at 80 servers |
| Each idle server watches one busy one | Under a light load no server stays busy, and finding the next takes a listing |
| Use the registry's revision | A restored registry counts up again, and `--bump-revision` skips ahead |
| The leading controller publishes the total | Log servers would depend on a leader, and marks are made without one |
| **A busy server publishes it, and all watch that one key** | chosen |

The server that published last goes on. Any other whose mark stays uncovered steps in after a random wait. That wait grows with the number of servers and with the registry's latency, so about one steps in.

A server reads all marks when its session has changed, when the published total has fallen, or when the registry names another boot under its name. It confirms no mark before that check has passed.

**Why this keeps the guarantee.** Every total that a server holds is at most the true sum at some moment: one that was read, or that plus its own later marks. So a sound registry is never refused.
A busy server's evidence is as fresh as before. An idle one's is as fresh while the publisher stays busy, and up to 1.2 s plus 20 ms for each server older when the publisher changes. No takeover depends on it any longer.

## An owner's check

A takeover and a roll still read every mark. A truncation does so only if the session has changed, or a server has said something that the last full read does not cover.
A server that has confirmed a mark in this session is exempt from the second test. It made its own full check of this same registry before it confirmed, and all its later evidence comes from there.
One mark is still read after each write, in case the running registry has been set back.

## A witness with no clock

A witness had needed two things: an incarnation that still lasts, and some server that had read the registry with no gap over two seconds. Any election of etcd made such a gap ([bug 148](bugs/148-two-members-without-a-witness.md)).
The second condition was there only for a registry that is set back while it runs, and what it established was that no mark had fallen meanwhile.

The store can say that itself. etcd counts the writes of each key, and the embedded registry now does too. A sound write raises a mark's number by exactly one.
So the sum over all marks of writes less numbers is constant, and setting any mark back raises it for good. That sum is now part of each incarnation's name, so an incarnation ends with either way back.
This is stronger than the old rule, since no server need have been watching.

Options that were weighed and dropped:

- Quoting the record's revision in the owner's word fails as soon as one claimant has come and gone, which is usual in an election.
- Reading the key's history fails once etcd has compacted it.
- Having a server that notices leave a warning in the registry fails if those servers were stopped first.

Two things that the old rule partly caught are now left to the documents, which already ruled both out: a proxy that keeps connections open while etcd is restored behind it, and resuming a snapshot of etcd's memory.
Busy servers, takeovers and rolls still notice both by the marks.

## A slow etcd

| option | outcome |
| --- | --- |
| A longer fixed wait before a second try | Every failover is slower by as much, and an etcd that is slower still is flooded as before |
| A budget of retries | An election drains it in under a second, and dropped proposals then wait for their 5 s timeout |
| **Send again only on evidence of loss** | chosen |

These were compared by argument. A late request now raises a suspicion. One task then asks all members at once, while new requests wait, and keeps the member unless another is over twice as quick.
A request is sent again if the member or etcd's term has changed. "Late" is twice the usual time, so an etcd that stays slow raises no suspicion at all.

A watch that moves is listed again, and not resumed from its revision. etcd would catch it up by reading all its history since, for every key.

## Results

`scripts/idle-cost` ran 40 idle hosts with TLS, on eight cores of a machine that was busy with builds. Each row is one run.

| build | etcd's requests a second | its replies, KB/s | its cores | hosts' cores | all cores |
| --- | --- | --- | --- | --- | --- |
| 9ec11a6, release | 437 | 246 | 0.61 | 1.49 | 2.40 |
| this change alone, debug | 32 | 2.6 | 0.11 | not comparable | not comparable |
| and without storage receipts, release | 24 | 0.9 | 0.09 | 1.25 | 1.61 |

The last row also has the new confirmation of suspicions, and lacks the two changes to timers below. All of its 24 requests are keep-alives.

In the simulator an idle cluster makes no request, at 10 hosts or at 80. Eighty busy log servers make 2.8 requests a second each, and 1.7 when the registry's answers are 750 ms late.
Two of those requests are the embedded registry's way of following the total, which etcd does not need. That test also showed the total being published after every mark that a joining server asks for, so it now has a least interval.

A zone with etcd's leader and two log servers was killed or frozen 17 times, and writes resumed unaided each time. Before, 5 runs of 12 stalled, and 3 of 3 with a longer election.
The longest write took 1.1 to 3.5 s in the 13 runs with etcd's default election, and 3.6 to 5.5 s in the 4 with a timeout of 2.5 s. That includes starting the command, on a busy machine.

## What else an idle host does

The aim was a third of the idle CPU, and it is **not met**. A profile of a host showed no hot function. It is woken over 300 times a second, at about 110 µs each.
By the timers in the code, about 180 of those are probes: three links every 50 ms, each with a timer, a call and a reply. The rest are reports to the leader, checks of the relay's links, and each connection's timers for silence.

`Env::sleep_roughly` puts the timers of that last group on one grid of 50 ms. The guess was that it would save 100 wake-ups.
It saved about 25: 337 fell to 315 and 303 in two runs of a debug build, and the hosts' cores from 1.75 to 1.64 and 1.59. An earlier pair of runs, one of them disturbed by a tracer, showed no gain.
A host's probes now also share one timer, which has not been measured.

To get further, peers must be probed less often while neither has clients. Every node of a secure cluster also makes a TLS handshake each second to exchange revocations.
Skipping those while there is nothing to tell would lengthen a documented limit for a node with one link left, so that was left as it is.

## What still grows with the square of the hosts

Nothing that the registry is asked in the steady state. But a takeover or a roll reads all the marks several times, and a takeover asks every log server. So a failure of many hosts at once costs their number times the cluster's size, once.
Each host also keeps a connection to every other, for the relay.
