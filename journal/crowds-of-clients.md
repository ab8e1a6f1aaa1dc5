# Crowds of clients

## The problem

With 12,000 terminals and 3,000 workers on three hosts, trouble fed itself. Clients that were late cost more and dialled more, the handshakes made the hosts later, and the clients' own threads filled.
The aims were that `fenwick-dense.toml` passes, that 12,000 clients which start at once at the full rate are served within 5 s, and that clients use 60% of 0.3.0's CPU. **All three were missed.**

Figures are from plain builds with TLS and etcd, files in memory, on a quiet virtual machine of 32 cores. They are single runs unless stated. The benchmark also counted its clients' events, by a throwaway patch.

## The changes

None was measured alone.

| change | why |
| --- | --- |
| The first writer fetches the ticket, and the probe follows it at once | Each step waited for another event, so a client relayed at least three. It now relays one. |
| A client keeps its seed if it draws another seed as its gateway | With three hosts, two clients in three did a second handshake. |
| Traffic is heavy by a leaky bucket | Sixteen calls in any one second made a terminal heavy for good, and it then dialled the owner in the next trouble. |
| Only one late write to a container is checked on | Each had four timers, and its own enquiry. Twenty late writes now send one. |
| A host skips the handshake of a caller that has gone | A queue of over a second held only those. |
| A worker gathers an event without working out what is due | That took 4% of its samples. |
| The benchmark makes its first writers before time 0, and uses fewer threads | Its three processes each took half the cores for every kind of client. On a crowded machine its terminals also wake at most every 0.5 ms. These are no gain of the client's. |

## Where it stands

"Before" already had the first two changes and the gathering, a first form of the late writes' rule, and no limit on writers. "After" has all of them, and also [shards](shards.md) and every other change up to 1cb287db.

| workload | before | after |
| --- | --- | --- |
| dense, load factor 0.25 | ack p99 39 ms, commit p99 545 ms | **passes:** 19 ms and 36 ms. Clients use 115 µs an event, and servers 102 |
| dense, 0.5 | 65,000 unacknowledged at 5 s, and 93,000 dials | under 3,500 unacknowledged for 20 s. Then 252,000, and none at 45 s. It was stopped before its verdict |
| dense, 1 | not run on three hosts | 111,000 unacknowledged at 10 s, when it was stopped |
| cold start, 0.2 before and 0.33 after | longest wait 11.1 s, 58,000 dials | **passes:** 3.6 s, 28,000 dials |
| cold start, 1 | 25.6 s, on nine hosts | 16.5 s, 54,000 dials. Every event was verified |

| `pipeline.toml` for 16 s with commits every 3 s, three runs each in turn | 542beb5d | 1cb287db |
| --- | --- | --- |
| clients, µs an event | 61.1, 63.1, 71.2 | 58.5, 57.2, 70.5 |
| terminals, cores | 1.62, 1.72, 1.86 | 1.73, 1.63, 1.95 |
| workers, cores | 0.51, 0.53, 0.61 | 0.37, 0.34, 0.47 |
| servers, µs an event | 51.7, 54.1, 65.3 | 52.3, 51.2, 72.5 |

Most of the workers' gain came earlier, from boxing the slow path of `Worker::write`. Clients' CPU on the dense workload has no baseline, since 0.3.0 collapses on it.

## What binds

- **At the full rate, the generator fills first.** Its twelve terminal threads were all at 100%, while no host thread was over 56% and 15% of the machine was idle. Twelve may be too few (`CROWDED_THREAD_FACTOR`). With thirty, and nine hosts, they took 18 cores and the machine was full.
- **At half the rate, probably fresh memory.** When the backlog began, the threads that touch memory ahead of its use took 3.5 cores, clearing pages was 15% of the hosts' samples, and the virtual cores waited 18 s for real ones in that run. That is a coincidence in time, and no proof. Touch the machine's memory before the next run.
- **In a cold start, perhaps the hosts' own connections.** Most failed appends said that a host could not be reached, and thousands of clients then bypassed their gateway. A host dials another only when it first relays, and on one machine that handshake waits behind the clients'. That guess [was wrong](bugs/2161-oldest-handshake-first.md).
- **A terminal's write has no hot spot.** It takes about 43 µs at 40,000 a second. Half is in the kernel, and half of that is the generator's sleeping. No function of the client has over 1.5%.

## What was tried or considered, and lost

| option | verdict |
| --- | --- |
| Put off a late lone write's callback while another is checked on | It was built and run. A writer with one late write has a queue, so in an overload few writes are lone. The rule moved to where all datagrams wait. |
| Fetch the ticket when a stream is opened | Every reader and worker would get a ticket and a socket that it never uses. |
| Wake the generator in steps on every workload | It would lower `client_cpu_s` and help no user, and latencies could no longer be compared with earlier ones. |
| TLS resumption | Not tried. A new process has no session, and resuming keeps the key exchange, which was most of a handshake's samples. |
| One cached route for each container, in place of five hash tables | Not built. By estimate it saves 1.5 µs. |

`every_request_resumes_within_100_ms_of_the_move_from_two_frozen_hosts` failed at 105 and 143 ms with these changes, before stand-ins landed, and the cause was not found. With both it passed at twelve further seeds, but at up to 96 ms.
