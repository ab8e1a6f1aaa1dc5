# How long to gather a batch, and where to wait

A busy container writes to its log on a beat. A longer beat means fewer syncs and wake-ups, and a longer wait for each append. The limit of 20 ms leaves about
10 for waiting, and the question is how to spend them. All runs are of the [short pipeline](past-performance.md#the-pipeline).
Except where they are [repeated](#repeated-10-ms-against-4), they are single ones, and runs of one build can differ by 5 to 18%.

## First answer: 5 ms in the client, and 4 at the host

On a quiet machine, at 2737284, with `ANABRANCH_GATHER` set:

| gather | score | log servers' CPU s | hosts' CPU s | ack p50 ms | ack p99 ms |
| --- | --- | --- | --- | --- | --- |
| 1 ms | 13,776 | 20.4 | 35.3 | 8.2 | 17.4 |
| 4 ms | 16,844 | 14.7 | 30.5 | 9.3 | 17.3 |
| 8 ms | 17,704 | 12.1 | 30.6 | 11.8 | 20.8 |

The mistake was to vary one of the two waits. A client that sends 200 events a second to three hosts saves only a sixth of its messages by waiting 5 ms.
Those 5 ms are worth far more at the host, where a write to the log costs the cluster about as much as a hundred messages.

## Second answer: one wait, of 10 ms

On a busy machine, at 335cd1c. Its noise is taken out by dividing the servers' CPU by the file store's, whose work is always the same.

| client's linger | gather | servers' CPU, in file stores | log servers' CPU s | ack p50 ms |
| --- | --- | --- | --- | --- |
| 5 ms | 4 ms | 22.4 | 11.8 | 9.2 |
| 2 ms | 8 ms | 20.1 | 8.4 | 9.3 |
| none | 10 ms | 19.6 | 7.5 | 8.6 |
| none, and sockets are read once a beat (34b415a) | 10 ms | 18.0, 18.3 | 6.5, 7.4 | 9.5, 10.3 |

A client now lingers only if it sends over 4,000 events a second. A container writes on the half beat too for the controller's orders and for carrying, and at once for
a caller that is alone, so a program that writes and waits is not held to 100 events a second. Flushes had the half beat as well, but with hundreds of workers one is always waiting.
Without it, log servers took 89 CPU seconds in `commit-crash-scale` where they had taken 97, in one run each.

## Waiting in the socket

An append that will wait for the beat may as well wait unread. Two that have come by then cost one read, and all are handled in one go, with warm caches.
On two quiet machines, which cannot be compared with each other:

| | score | hosts' CPU s | ack p99 ms |
| --- | --- | --- | --- |
| first machine: read at once | 20,365 | 33.5 | 14.2 |
| read on the beat, by holding back the task's wake-up | 23,121, 23,548 | 28.7, 28.2 | 15.8, 16.4 |
| and naps of 1 ms in place of 0.5 | 24,116 | 27.1 | 16.5 |
| second machine: such sockets have an epoll set of their own (e372384), and naps are off | 23,268 | 27.1 | 15.3 |
| with naps, and built with fat LTO and one code unit | 23,299 | 27.4 | 15.8 |
| a beat of 12.5 ms | 24,602 | 25.9 | 18.5 |

The separate epoll set was expected to save 6 to 8%. What is shown is only that naps no longer matter, and that in a profile the runtime's sleeping
and polling fell from 6% of a host to 5%. Fat LTO bought nothing for a build that takes three times as long. The beat of 12.5 ms was left for its thin margin.

**It broke one workload.** With 500 clients on five hosts, a client's connection to its home carried both direct calls and ones to be relayed. Those waited a beat in
the socket and another in the relay, and the p99 was 25 ms in every second. A connection is now left unread only after 48 direct calls in a row, and that p99 is 17.

## Repeated: 10 ms against 4

At 7c608e1, on an otherwise idle machine, in the order shown. The setting moves the relay's beat too. Every run passed.

```
for i in 1 2 3; do $B run short.toml; ANABRANCH_GATHER=4ms $B run short.toml; ANABRANCH_CONTAINERS=2 $B run short.toml; done
```

The third of each round is in [logs a host](logs-per-host.md). Latencies are in milliseconds.

| gather | score | log servers' CPU s | hosts' CPU s | ack p50 | ack p99 | ack p99.9 | commit p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 ms | 22,958 | 6.3 | 29.4 | 8.5 | 14.4 | 16.5 | 34 |
| 4 ms | 21,143 | 9.6 | 29.4 | 4.5 | 8.3 | 10.7 | 24 |
| 10 ms | 23,311 | 6.4 | 28.3 | 8.9 | 14.9 | 17.3 | 36 |
| 4 ms | 18,576 | 10.8 | 33.7 | 4.9 | 9.2 | 12.6 | 31 |
| 10 ms, the worst | 21,463 | 7.0 | 30.8 | 9.5 | 16.1 | 20.2 | 41 |
| 4 ms, the worst | 17,852 | 11.2 | 34.8 | 5.1 | 10.1 | 14.9 | 30 |

The default stays at 10 ms: its worst score is above the best of 4 ms, and its median is 24% higher. But 4 ms takes 6 ms off the p99,
so it is the setting for anyone who would give a fifth of the score for that.

## What is left

A host's time is now mostly one read and one reply for each client and beat: 28,000 of each a second, at some 20 microseconds a pair, of which two thirds are in the kernel.
The rest is cache misses on each connection's state, with no line above 3%. Sending everything through the home host would make that 17,000, but by arithmetic relaying
takes back half of the gain with three hosts and all of it with eight, and adds 2 ms. It was not built again.
