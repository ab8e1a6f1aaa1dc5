# What a client machine spends

## The problem

On 80 hosts the evening missed only its ack p99, because the slowest client machines were full ([eighty-secure-hosts](eighty-secure-hosts.md)). There the terminals' thread used 0.31 of a core, the workers 0.17, and the network's tunnel 0.86.

A terminal's write needs one timer for the generator, one send, one receive, and about 1 µs of encryption and checksums. The kernel's part of that is about 21 µs here, so the roofline is about 25 µs. A write took 75.

## Terminals

| option | verdict |
| --- | --- |
| Keep the lanes, and drive them from the caller and the socket's task | Not built. It would serve named writers too, but keeps a queue, a lane and most allocations |
| **A path that knows only success, and falls back on the lanes** | Kept (cfb1b077) |
| Send every write at once | Not built. The first event of a burst would leave alone, and the rest would need a connection. So a writer sends at once only if its last event was alone too |
| **Prefetch the client's state** | Kept |
| Merge the tables of hosts, and put all hot state under one lock | Not built. After prefetching, the tables were estimated at 2 µs |
| One timer for all a thread's clients | Not built. Setting and dropping tokio's takes about 1 µs, and no system call |
| Hold slow clients' datagrams until a common instant | Built (63566da0), and removed (ce05b019) |

These are for 500 secure clients and 3,750 events a second on one thread, with two runs each on eight reserved cores of a busy machine.

| | µs for each event |
| --- | --- |
| bf035406 | 70, 80 |
| with lone writes, and the benchmark's change | 63, 64 |
| and prefetching | 54, 61 |

In one simultaneous run of three builds on shared cores, lone writes alone took it from 82 to 69, and the benchmark's change to 66. That change plans 32 events at a time, and no longer sets the generator's timer again after each acknowledgement. The events and their times are the same.

| for each event | bf035406 | lone writes | and the benchmark's change |
| --- | --- | --- | --- |
| system calls | 3.57 | 3.55 | 3.45 |
| of which sends, and receives | 1, 1 | 1, 1 | 1, 1 |
| of which settings of the generator's timer | 0.79 | 0.79 | 0.71 |
| context switches | 0.60 | 0.65 | 0.65 |
| writes to the processor's timer and interrupt registers | 0.96 | 0.89 | 0.76 |
| wake-ups of another of the process's threads | 0 | 0 | 0 |
| tasks started | 1 | 0 | 0 |

**Two guesses were wrong.** The library made no needless system call or wake-up: what is left of those is the generator's, once for each event. And less code gained less than expected, because most of the time goes on misses for data, at about 300 ns each.
A lone write still makes six small allocations, and named writers do not take this path.

On 80 machines, lone writes and the workers' changes below took the acknowledgements over 50 ms at the peak from 3.1% to 1.3%. The six worst machines went from 10 to 55% down to 3 to 8%, and the median one from 1.23 busy cores to 1.16.

**The send grid gained nothing.** A client whose writes usually took 16 ms or more held each until the next multiple of 2, 4 or 8 ms. The settings alternated every 4 s on the same 80 machines. Without it 1.25% of acknowledgements took over 50 ms, with an eighth of the usual wait 1.31%, and with a quarter 1.51%. It saved 0.02 to 0.03 of a core.

## Following a scale

On those machines 0.3% of writes met a sealed segment, and 1.5% for 25 s after each scale. About half of those took over 50 ms. Each waited for a beat and the log, then for the map, and then for another beat and log.

A durable seal is final, so a host now says so at once, and names the successors. In the simulator, with a round trip of 2.3 ms, a write takes 5.2 ms as a rule and 7.3 ms after a move.

The client uses the successors only for a split or a move. Suppose that it used a merged segment for one predecessor's keys. A later event could then get there before an earlier one that was still finding out about the other predecessor, and its mark would acknowledge that one unstored.
Patching alone, without fetching the map, would make each client meet every sealed segment once, so the map is still fetched meanwhile.

## Workers

With 36 workers, 40 hosts and 11,000 events a second, workers used 0.13 of a core. By the profile, under a third of that was work on events. The rest was calls, and about 1,100 wake-ups a second.

- A deferred call counted as late after 50 ms, and then set timers and left watches. It now sets one timer.
- Periodic checks use the process's one grid of timers. Each client used to have its own.
- A lane's buffer grows to its share in one step, where it doubled four times.

Together these took two workers from 50 and 56 ms of CPU a second to 43 and 51, and their wake-ups from 360 and 392 to 281 and 303. They were not timed one by one.

## The result at 0c1cb2ef

These are clients' µs for each terminal event, from three runs in turn with 9ec11a6, on a quiet machine with TLS and etcd. The loads were cut to 20 s, and ran side by side on 16 cores each. They include every change between the two commits.

| workload | 9ec11a6 | 0c1cb2ef | ratio | terminals | workers | ack p50, ms | ack p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `pipeline` | 78.6, 78.0, 83.1 | 63.5, 64.8, 62.7 | 0.81 | 58 to 44 | 14.6 to 13.8 | 9.2 to 8.4 | 17.3 to 15.6 |
| `ten-hosts` | 123, 122, 132 | 91, 96, 89 | 0.74 | 81 to 61 | 44 to 33 | 7.8 to 8.2 | 14.9 to 14.4 |

**The aim of a half is missed.** About 40% of a terminal's time is in the kernel, and most of the rest is misses in a client that has been idle. Waking the generator less often would cut both, but would change the load.

## Interfaces

[performance.md](../docs/reference/performance.md#figures) has the table. HTTP reads were furthest from Rust. The host made a page, the caller parsed it, and neither worked meanwhile. A host now drafts the next page while the caller parses the last. It also looks for escapes 32 bytes at a time, and no longer pads ids a digit at a time.

| µs for each event, median of three | wall clock | Python's own CPU | the host's CPU |
| --- | --- | --- | --- |
| 100 bytes | 16.2 to 8.0 | 6.0 to 5.1 | 3.7 to 1.7 |
| 1,000 bytes | 26.5 to 9.2 | 8.8 to 7.0 | 7.6 to 3.3 |

The machine was busier for the first figures: HTTP writes, which did not change, were 1.3 to 2 times as fast in the second run. So the surer figure is the share of the time that is the caller's own parsing, which rose from about 35% to between 64 and 76%.
HTTP writes are now the slowest. One connection sends one batch at a time, and each waits for a beat.
