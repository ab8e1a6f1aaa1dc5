# Making trouble lower the clients' traffic

## The problem

On 80 machines at the full load, 9ec11a6 collapsed within ten seconds, with no fault, and stayed so after the load had ended. Every probe, ping and retry had been judged alone. Together they formed loops:

- Idle waits counted as late, so 600 idle workers made 1,180 pings and 900 watches a second. A late commit probed the controller four times a second.
- Appends paused for at most 500 ms, so 40,000 terminals could offer one stuck container 80,000 tries a second.
- Unanswered enquiries were refunded, so their budget never bound under congestion.
- A gateway's "unreachable" made every terminal dial the swamped owner.
- Any change of routes reset every client's pauses, watches and stretched timeout.

`scripts/squeeze` shows this on one machine. Eight crude switches that lengthened timers did not cure it at 4,000 packets a second.

## Options

Only those marked as built were measured. The others were judged by arithmetic.

| question | option | outcome |
| --- | --- | --- |
| The budget | One pool of 20 tokens, with a floor of two a second, for everything (built in 348420d7, replaced in 80291fb2) | Congested terminals sent 2,400 datagrams a second to each host, against 1,000 when calm, and 800 of them were watches. A run took 105 s to drain |
| | **Optional messages only from savings, and the floor only for essential ones** (built) | 1,700 to 2,100 datagrams, and 67 s. Nodes had stopped polling the registry in between, so the gain is not this change's alone |
| News of moves | One lasting registration for each client | Each change of routes is then pushed to all: 216 packets from each host in the squeeze, which is a whole burst. It also needs a second registration for when that host freezes |
| | One watch by datagram that is answered many times | An encrypted request may have only one answer, which is what rules out replays and amplification |
| | **Watches that last as long as they have been needed, up to 24 s** (built) | An idle reader sends 4 to 7 messages in 20 s |
| Convergence on one host | The budget alone | A terminal earns about one token a second from the 79 healthy hosts, and would spend it all on the one in trouble |
| | The host hands out times to return | It needs a figure for the host's capacity, and a silent host hands out nothing |
| | **Pauses of half the trouble's age, up to a limit that grows with the cluster** (built) | Over the second 20 s, a silent owner gets 0.09 of its usual datagrams at 10 hosts, and 1.33 at 80. Over the first 20 s it gets 0.69 and 3.41 |
| A new controller | Clients retry every 100 ms | That is 13 tries a second from each caller |
| | **The gateway holds calls, and looks for a leader for all** (built) | About 3 messages a second from each caller, and all are answered within 50 ms of the election |

## Wrong guesses

- **That the heartbeats were free.** A waiting call got four a second, each with its acknowledgement, and no budget covered them. A worker has such a call at every host. Waiting writes and subscriptions now get one every 2 s,
  and a ping from the budget finds silence. The price is that a reader of a quiet stream takes up to 8 s to notice a link that only it has lost.
- **That a floor is small.** Two tokens a second is a quarter of what Fenwick's terminal sends, but two thirds of what one in the squeeze does.
- **That the budget would stop enquiries at a congested host.** With one such host among twelve it got two for each write, which was a quarter of all its packets. Clients now remember that a host was slow, and do not ask it early.
  In the one run since, that about halved the enquiries at the leader's machine, but a host that had just been given a second container still got 1,000 a second. No gain in latency has been shown.
- **That every detour should cost a token.** A client with a dead container then had none left for detours, and its other keys stopped. A detour is free while the other containers answer promptly.
- **That any host will do for the next watch.** With three hosts of five frozen, changes came in quick succession, and a client without datagrams spent its budget on dials to frozen ones. It now dials the host that last brought news first.
- **That a call which its gateway has held should pay for its next try.** Commits then came back up to a second after the controller had. It is renewed for free, as a long poll.

## In the simulator

These are the tests in `client/tests/congestion` at 10 hosts, one seed each. "Before" is 18ccea77, which behaves as 9ec11a6 does. The chokes also gain from the changes to verdicts.

| | before | after |
| --- | --- | --- |
| messages a second for an idle worker | 14.0 | 2.6 |
| messages for each event, when every write is late | 3.08 | 2.41 |
| terminals that no host can serve, against their usual traffic | 3.11 | 0.33 |
| terminals that reach no host | 0.27 | 0.22 |
| times that a gateway was bypassed for a silent owner | 11,447 | 0 |
| messages a second from a call that waits for a leader | 15.5 | 3.4 |
| ack p99 in the sixth second after an owner's choke | 4.9 s | 21 ms |
| the same after the leader's | collapsed | 21 ms |

## Runs of the squeeze

Each row is one run, on eight cores, with a cap of 4,000 packets a second each way. Every event was verified in all of them, and none met the limits.

| build | choke | ack p99 | moves under load | run |
| --- | --- | --- | --- | --- |
| one pool | none | 14.2 s | 15 | 74 s |
| one pool | machine 5 | 56.7 s | 18 | 105 s |
| savings and floor, no polling of the registry | machine 5 | 10.0 s | 19 | 67 s |
| and confirmed verdicts (2d65b9da) | none | 1.3 s | 1 | 59 s |
| the same | the leader's | 7.3 s | 0 | 59 s |
| the same | machine 5 | 15.8 s | 2 | 61 s |
| and no early enquiries at a congested host (cb25b944) | none | 8.0 s | 3 | 64 s |

A run without a cap takes 53 s. On 80 real machines 2d65b9da did not collapse, and the median host received at most 4,448 datagrams a second for 3,750 events.

## What is left

- **The leader's machine has no headroom.** Before any choke it carries 7,100 to 7,800 of its 8,000 packets a second, in plus out, where the mean is about 4,500. So any backlog there drains very slowly.
  Its log server's port has 2,000, its host's port 1,400 from nodes and 1,200 from clients, its controller's port 1,100, datagrams 950 and etcd 750.
- **A host with two containers needs about 6,000,** so it too has little left for the backlog that it inherits.
- Nothing slows a writer's first tries while its host is congested but still answers.
