# A host's threads

## The problem

A host did everything on one thread. Terminals' appends waited behind TLS, deliveries and tiering, and twice the pipeline's load missed its limits with cores to spare.
But waking a thread costs about 50 µs on both sides together, as much as a whole event. So more threads must not mean more wake-ups at the loads that fit in one core.

All figures are single runs with `--tls --registry etcd`, of shortened workloads, so their scores cannot be compared with those of whole ones. *Quiet* is an idle 32-core machine, on which
the CPU of unchanged processes still differed by 15% between runs. *Shared* is 8 cores of a machine whose other cores were building. "µs" is CPU for each terminal event.

| name | made from |
| --- | --- |
| pipeline | `pipeline.toml`, for 18 s with commits every 4 s. On the shared machine, 12 to 14 s and 3 s |
| ten hosts | `ten-hosts.toml`, for 22 s with commits every 5 s |
| four hosts | the same, with four hosts and four tenths of everything else |
| short commits | 20,000 events a second for 10 s, through three stages that commit every 10 ms, with no scale |

## The options

**Tokio's work-stealing runtime** was what `--threads` gave. It wakes a second thread whenever two tasks are ready, has no naps, and told the overload detector nothing. It was not measured again.

**A thread of their own for appends, always** (6dc16145). Datagrams, the containers' drivers and the log's feeds ran on a second runtime. The guess was that a few more wake-ups in each beat would cost little.
To take the noise out, two of four hosts in one run had one thread, and then the other two. The others used 11% and 14% more CPU, and woke 1,200 times a second in place of 750.
With one timer for each beat in place of two or three (02a32750), it was still 8% and 11%.

**The same, only while the host is busy** (f31c2759, kept). An urgent task is spawned again on the other runtime when the load changes, and its sockets register anew with whichever thread polls them.

| quiet | hosts' µs | score | ack p50, p99 and p99.9, ms |
| --- | --- | --- | --- |
| pipeline, one thread | 31.2 | 21,103 | 8.3, 15.0, 24.3 |
| pipeline, always two | 37.7 | 17,912 | 8.4, 15.2, 18.7 |
| pipeline, two from half a core or a burst of 10 ms | 32.6 | 19,717 | 8.2, 14.8, 19.5 |
| ten hosts, always two | 67.7 | 7,061 | 8.8, 14.9, 17.0 |
| ten hosts, two from half a core | 58.3 | 7,364 | 8.8, 15.1, 17.5 |
| short commits, one thread | 115 | 4,941 | 3.5, 7.8, 11.5 |
| short commits, always two | 158 | 4,108 | 2.6, 5.4, 10.1 |
| short commits, two from half a core | 159 | 4,062 | 2.7, 5.6, 10.7 |

On one thread the pipeline's hosts use 0.42 of a core, and gain nothing at the p99 from a second. With short commits they use 0.76, and gain 2 ms. So the thresholds became 0.65 and 20 ms (892d5364). **That last step was not measured.**

**Helpers for bulk work.** The main thread schedules every task, and hands a task's poll to a helper if its polls are long and the tasks together want 0.7 of a core. At 1.5 times the pipeline's load on the shared machine, four threads
had an ack p99 of 79 ms against 1,163 for one, and a commit p99 of 1.1 s against 3.3, for 6% of the score. The helpers' part in that was not separated from the urgent thread's.

## Helpers first broke `--memory`

They came from tokio's blocking pool. At 2.5 times the pipeline's load on the shared machine, which is far beyond what it can carry:

| `--memory 2GB` | a host's peak, MB |
| --- | --- |
| one thread | 1,164 |
| two threads | 1,193 |
| six helpers at a time, from the pool | 2,493 |
| the same, with free memory given back after 10 ms | 2,044 |
| two fixed helpers (8a158e29) | 1,230 |
| six fixed helpers, with `--memory 4GB` | 1,549 |

The likely cause is that the pool grows past the number in use, and that the allocator keeps pages of each size for each thread. The threads were not counted, and the 100 MB for each is an estimate.

## What the simulator cannot see

It has one thread, so it finds no race and no deadlock between threads. For deadlocks, a trial build recorded each pair of mutexes that a thread held together, by type, during about 260 simulated tests and 21 of real hosts' faults.
There were 199 pairs, and no cycle between different types. The locks inside `watch` channels were not recorded.
An independent check then found [five bugs](bugs/225-races-between-a-hosts-threads.md) by reading, one of them a deadlock through such a lock.

## What is left

- **Four times the pipeline's load fails** on the quiet machine: an ack p50 of 772 ms, with 4,436 MB of 4,000 before the fix above. Each host used 0.46 of a core on its main thread, 0.59 on the urgent one and 0.78 on helpers, so no thread was full.
  The log reached half its budget, which suggests the one shared disk, but that was not shown. One host's ceiling for each number of cores has not been measured.
- Helpers woke 11,000 times a second in each host there, once for each poll. A helper that took several polls for each wake-up would be cheaper.
- One urgent thread serves all of a host's containers, and it also encrypts the log's bytes.
- The main thread still naps for 0.5 ms at a time, which short commits pay at each step.
