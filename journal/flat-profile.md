# What stands between the score and its roofline

## The problem

With TLS on etcd, `pipeline.toml` should score 2.5 times what release 0.1.0 did, and `ten-hosts.toml` 3 times. They stood at 1.35 and 1.59. **Both targets are still missed.** This entry has the profile, what was changed, and why the rest is out of reach.

"µs" is server CPU for each terminal event, over a whole run with its drain. *Shared* is 8 cores of a virtual machine whose other cores were building, where everything costs a fifth to a half more.
*Quiet* is an idle machine of 32 cores, whose cores still waited 2 to 100 s in a run for real ones. Every figure is from one run. A *paired* run gives some hosts and log servers one program and the others another, which cancels that noise.

## The profile

These are at bf035406 on the shared machine. Ten hosts did not fit there, so the second column is `ten-hosts.toml` with four hosts and four tenths of everything else. That makes etcd and the controllers count for more.

| µs | `pipeline` | four of ten hosts |
| --- | --- | --- |
| **hosts** | **42.5** | **93.5** |
| in user code | 24.5 | 47.5 |
| of which TLS's cipher | 2.6 | 2.9 |
| sending and receiving by TCP | 7.0 | 15.3 |
| sending and receiving datagrams | 6.0 | 9.8 |
| sleeping and waking, in the kernel | 2.4 | 8.9 |
| touching fresh memory | 1.6 | 10.2 |
| **log servers** | **8.5** | **30.5** |
| in user code | 3.9 | 12.5 |
| writing and syncing | 2.2 | 9.5 |
| **file store** | **3.4** | **5.6** |
| **etcd** | **4.0** | **12.7** |
| **controllers** | **2.1** | **9.7** |
| **all servers** | **60** | **152** |
| the estimated roofline, with no logic, etcd or controllers | 22 | 34 |
| a host's sleeps a second | 830 | 700 |
| a log server's sleeps a second | 660 | 590 |

Outside the cipher and `memmove`, no function of a host's has over 1 µs in the pipeline. Most of the cost is for each beat or each second, and not for each event:

- A log server on a thin load spends about 250 µs in user code for each sync. Decrypting, checking and copying its 120 KB should take 25. The likely cause is that the caches are cold after each sleep, but this machine has no counters that could show it.
- At about half the load, ten hosts used two thirds of the CPU, and their log servers as much as before.
- The 30 s of the drain have no terminal events, and take about a fifth of the CPU of `ten-hosts.toml`.

So 3 times needs fewer busy hosts. [Packing](packing.md) gives that, and is not safe to start with.

## The log's extra bytes

`ten-hosts.toml` logged 4.7 bytes for each byte. Three copies of the terminals' events and their records are 3.3. In the pipeline the logs took 225 MB/s for the first ten seconds and then 136, which is 3.4 for each byte.

The cause was slow start. A worker's first window is 1 MiB, and it flushed each full one, so that output went through the log. The same happens whenever a worker's load doubles.

| option | verdict |
| --- | --- |
| A larger first window | A worker with a backlog would again take more than a throttled store can hold ([bug 39](bugs.md)) |
| Send a deferrable half of the window early, and grow on its answer | It is three rounds of calls in place of two, and a quick worker fills the window before the answer |
| **Let hosts defer a full window for as long as the worker has been idle,** up to a second | Kept. A worker with a backlog has not been idle, so it flushes as before |

That gave 4.13 on the quiet machine. Its gain in CPU is about 1% by estimate, and too small to measure. Of the 0.8 that remain, about 0.4 by arithmetic is each write's padding and the page of its inode, and 0.07 is the audit stream.
The rest, which includes snapshots and output that was too little for an object, was not separated. On 77 containers a first window is 13 KB for each, which is never deferred, so there only the later windows gain.

## Fewer wake-ups in a host

The timers of deliveries and tiering now fire when the thread is about to sleep, or 10 ms late at most. A nap needs six short waits in a row, where it needed one, since the three answers of a log were enough to begin one.
Paired on the quiet machine, three such hosts used 11.3 s each and four others 11.5. **That is within the noise.** The guess had been 8%. Ten hosts still slept 520 times a second each.

Not watching any socket between a beat's answers and the next beat would save up to 400 wake-ups a second. It was not built, since every call and probe would wait up to 7 ms, and 5 ms is what makes a node suspect.

## The compiler

[A profile-guided build](guided-build.md) is the one change that gained over 2%.

## What the profile ruled out

None of these was built. Each bound is the share of the pipeline's profile that it could remove, of 60 µs.

| change | at most |
| --- | --- |
| [Sealing a block once](wake-ups.md#not-built-sealing-a-block-once), with receivers storing the ciphertext. Log servers and the file store decrypt for 0.9 µs in all, and three of a host's twelve encryptions are 0.5 | 1.4 µs, of which 0.4 must stay for authentication |
| No copy of events in a host's user code | 1.9 |
| Marks in a hash table | 1.1 |
| One checksum for a block and for its put | 0.1 |
| A key kept for each ticket | 0.5 |
| GSO. It needs several packets for one client, and those already share one | 0 |

Huge pages for the program's code were tried, by copying it to anonymous memory at the start. Paired on the shared machine, hosts' user time was 3.00 s with them and 2.96 without, and log servers' 1.14 and 1.04.

## The acknowledgement p50 of ten hosts

It was 7.1 ms in 0.1.0, and is worse now. On the quiet machine:

| | p50, ms | p99, ms |
| --- | --- | --- |
| as it is | 8.6 | 16.3 |
| with the data in memory, cut to 30 s | 6.8 | 12.4 |
| `--gather 8ms`, cut to 30 s | 7.3 | 15.1 |

Of the 8.6 ms, 5 are the wait for the beat, and 1.8 are ten log servers syncing one disk at the same moment. Release 0.1.0 probably gained its millisecond by writing between beats for each of the controller's orders, which now come in batches.
The beat stays at 10 ms. One of 8 ms would make a quarter more calls to log servers, and calls are what 80 machines are shortest of. By estimate it would also cost 4 to 7% of the score.

## Four times the pipeline's load

It fails, and not only for the disk. With the data in memory on the quiet machine, a run of 25 s had an ack p50 of 607 ms. Each host used 1.7 cores and woke 6,000 times a second.
After 15 s the three stages' uncommitted output, up to 1.6 GB for each host, no longer fit the cache's 1.1 GB. Both sizes are by arithmetic. The file store then went from 0.7 cores to 2.6, probably because hosts read that output back.
A host and its log server peaked at 2,478 MB of the 4,000 allowed. On the disk the same run had not ended after 100 s.

Which of a host's threads fills first was not measured. `make bench-ceiling` shows that, with one host's rate on 1, 2, 4 and 8 cores. It has run only at a light load, to check the script.
