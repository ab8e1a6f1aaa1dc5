# Following a move

## The problem

The servers could replace a frozen host in 1.1 s and move a container in tens of milliseconds. Yet terminals stalled for 2.9 to 3.8 s in `fast-failover.toml`, and for 230 to 900 ms in a planned move.
Each client found out alone. It waited for a timeout, tried a connection, asked a second host for the routes, and paused between all those steps. Six separate mechanisms decided when, and each had been added to stop
one storm of retries. Together they also made stalls of [8 s](failure-detection.md#the-price-of-a-stretched-patience) and 16 s.

## How news reaches a client

| option | trouble |
| --- | --- |
| Every client subscribes to the routes | It needs a connection and heartbeats for 40,000 idle terminals, and the host that holds the subscription may be the frozen one |
| A late write polls other hosts | Polling every 50 ms through a freeze on ten hosts would, by arithmetic, double the cluster's packets |
| A late write goes to the successor too | Clients would have to be told the successors, and reads and calls would need something else |
| **Answers carry the changes, and a late request leaves a watch at three hosts** | Kept. It costs nothing while all is well, and at most three packets in two seconds for a client in trouble |

Only the last was built. A *watch* is a request that a host answers as soon as it has later routes. There are three because two hosts may freeze together, and a host that is cut off never has news.
A host may have skipped the client's version, so changes come with a digest of the result.

With that, the client need not judge a host quickly. Its own timeouts matter only for failures that the servers cannot see, so they can be slow and simple.

These are the longest waits of any request after the routes changed, in `crates/client/tests/cluster/moves.rs`, in simulated time. They include the takeover.
The old client's test stopped at its first failing seed, and ran before the servers' faster verdicts.

| | old client | now |
| --- | --- | --- |
| a host freezes | 578 ms | 59 ms |
| a host crashes | 250 ms | 63 ms |
| three hosts are drained | 598 ms | 22 ms |
| a reader's connections crawl | 290 s | 2.2 s |

The waits of about 60 ms are those of a client that had nothing in flight at the move. It writes to the old owner, and leaves its first watch 50 ms later.

## One health tracker

The plan was a smoothed round trip for each host. But a terminal hears from each of 80 hosts once in eleven seconds, and the link that congests is its own. So there is one estimate for the client, and only the circuit breakers are for each host.
The estimate rises at once and halves with each prompt answer, because TCP's average would keep a timeout long for dozens of samples, and a terminal has seven a second. A timeout counts as a sample of its own length, which gives exponential backoff with no further state.

An answer says how long the host held the write. Without that, a throttled store looks like a slow network, and that was the stall of 16 s.

Detours still [compare containers with each other](detours.md), in `lateness.rs`. That asks which container is late for this transaction, in 25 ms, and does not fit a timeout.

## The three collapses

[Each](datagrams.md#three-collapses) is now a test in `collapses.rs`, with a mutant that brings it back.

| collapse | the rule that prevents it |
| --- | --- |
| A starved machine falls back on connections | Timeouts follow the round trip, and a datagram is given up only when it is known to be lost or its host has been silent for a whole timeout |
| Held writes are asked after or sent again | Enquiries that find a write held come out of a budget of one a second. 700 writes that were held for up to 20 s took 1,025 datagrams, where the old client sent 951 |
| Answers are lost when the backlog clears | Every four answers earn an enquiry, and a host says when it does not hold a write. With a fifth of the answers lost, all was made good in a second |

## A connection that crawls

Heartbeats prove only that some bytes arrive. A minimum rate would be wrong for a narrow link, and the kernel's view of a socket is not in the simulator. So a waiting connection is pinged, and if that takes over a second it is raced against a fresh one.
On a link that is merely narrow the fresh one wins too, as its queue is empty. So the limit doubles for as long as the connection keeps being slow, and a large message gets through in the end.

## Wrong guesses

- **That learning routes is cheap.** The first version rebuilt the client's whole table at each change, and every client that drew a returned host as its gateway connected at once. With 5,000 clients in the benchmark, on an overloaded machine,
  a host's return to the routes delayed acknowledgements by up to 250 ms although nothing moved. Changes are now applied in place, an assignment that moves nothing is not announced, and those connections are spread over five seconds. The delay was gone in the next run.
- **That a slow ping tells the round trip.** After a cut it tells the length of the cut, and the timeout stayed at 8 s. A slow ping is now followed by a second.
- **That any sound host will do as the next gateway.** With two hosts frozen it was sometimes the other one. A client now takes the host that brought it the news.
- **That tokio's `watch` channel is harmless in the simulator.** It wakes its receivers in a random order, which reordered calls inside one task, and two runs of a seed differed.

## Timers and thresholds

```sh
git grep -hE '^(pub )?const \w+: (Duration|u[0-9]+|usize|f64|\(f64)|(patience|timeout|FLOOR) [*/] (if|[0-9])|[0-9] \* [a-z_. *]*patience' COMMIT -- crates/client/src ':!*test*' | wc -l
```

That counts numeric constants, and lines with an inline multiple of a timeout. It gives 65 at 743b04d, 86 after detours and warnings had been added, and 58 now, all of them constants in `tuning.rs`.
About half concern batching and workers, and were only moved.

For `crates/host/src` the same command gives 75 at 743b04d, 84 after probes, successors and tickets had been added, and 70 now. So the two crates have 128 where they had 140.
Of the host's, 62 are in its `tuning.rs`, six belong to stored formats, and two are fractions of its timeout. Those that went were merged with others that had the same reason.
A relay that has left the beat now tries it again after a fixed time, and not a doubling one. No mechanism was deleted, since that needs its cost measured on a quiet machine.

## What is left

- A client without datagrams whose gateway is cut off, but still answers, leaves it after a second. Asking elsewhere sooner would have every such client open a connection whenever the store is slow.
- If UDP to an owner is suddenly blocked, one write waits a second before it goes by a connection. It used to wait 200 ms.
- Only clients' connections are pinged. One that crawls between two servers is left to the verdicts on those servers.
- In one run of `slow-storage.toml` on a busy machine, a backlog of 737,000 events drained steadily in 18 s after the throttle. Retries were not counted in that run.
- No client has run with this on separate machines.
