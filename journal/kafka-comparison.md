# Running Kafka fairly

**The problem.** A comparison is easy to win by accident: any slip in driving the other system is charged to it.

| choice | the alternative, and why not |
| --- | --- |
| Clients of its own, as threads, that record the same history | A common client interface would have had to hide scaling, cuts and shared transactions, which Kafka lacks. The generator, the measuring, the checker and the report are shared all the same |
| A warm-up that is not counted | Cold brokers spend much of a one-minute run compiling, which says little about Kafka |
| Waive only what it does not promise, and say so in the report | Failing it for interleaved transactions would tell nobody anything |

## Slips that were found

- **The producer.** The first comparison used librdkafka, which sends each partition a request of its own. A broker answers a
  connection's requests one at a time, so each terminal queued behind itself: the first seven rows below never came near the limit,
  and a linger of 100 ms gave a *median* of 355. Producers are now Kafka's own Java client, in a process that the benchmark drives
  through sockets. That hop is in Kafka's latency on the way in, but not on the way back. The score hardly moved, and the latency fell to a third.
- **The producers' heap.** At first it left 1 GB for old objects, less than the workers' buffers may take. The three runs with it at load
  factor 1 had commits of 2.6 s, which did not recur with a larger heap, another collector and a quieter machine.
  Their high scores probably came from the larger batches that the delays made.
- **The partitioner.** The first run's widest commit went to 8 of 64 partitions. librdkafka's default hash is CRC-32, which is
  linear, so rekeying maps each partition to exactly one other. The workload asks for output that spreads. With murmur2 it was 64.
- **The flush.** The Rust crate's `flush`, which its commit calls, polls in steps of 100 ms. That was found by reading it. This
  and the next two are from when producers were librdkafka's.
- **Connecting to every broker at once** (`enable.sparse.connections=false`) was meant to keep connecting out of the measured
  time. In the one run with it that crashed a broker, workers hung until their transactions timed out, and then gave up. Without
  it, the same crash stalled them for 9 and 11 s in two runs. The cause was not found. Workers now also outlive a timeout.
- **Verification of transactional writes** was switched off after a hang that followed a broker's crash, whose cause was never
  found. It is on again, as by default. With Java producers the same workload passed, in the one run that was made.

## The search

Every run is here, in order. Each is `pipeline.toml` cut to 15 s with commits every 2.5 s, after 10 or 15 s of warm-up, alone on 32 cores
unless it says otherwise. *Threads* are a broker's network, I/O and fetcher threads. *Waited* is how many seconds the virtual machine's
cores waited for real ones, start-up included. Times are milliseconds.

| producer | load factor | linger | threads | collector | also | score | ack p50 | ack p99 | commit p99 | waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| librdkafka | 1 | 5 | 3, 8, 1 | G1 | | 3,132 | 29.5 | 130 | 433 | 28 |
| librdkafka | 1 | 5 | 3, 8, 1 | G1 | followers fetch every 3 ms | 3,866 | 218 | 782 | 637 | 37 |
| librdkafka | 1 | 10 | 2, 2, 1 | G1 | | 3,394 | 24.6 | 134 | 399 | 13 |
| librdkafka | 1 | 1 | 6, 4, 2 | G1 | | 3,122 | 78.4 | 297 | 580 | 88 |
| librdkafka | 0.25 | 0 | 3, 8, 1 | G1 | 16 cores, beside the next | 1,049 | 9.5 | 33.2 | 350 | 62 |
| librdkafka | 0.25 | 0 | 2, 2, 1 | Z | 16 cores; followers every 2 ms | 1,111 | 12.7 | 46.6 | 516 | 62 |
| librdkafka | 1 | 100 | 2, 2, 1 | parallel | followers every 20 ms | 5,299 | 355 | 1,034 | 716 | 6 |
| Java, small heap | 1 | 5 | 3, 8, 1 | G1 | | 5,484 | 473 | 970 | 2,766 | 393 |
| Java, small heap | 1 | 2 | 2, 3, 1 | G1 | followers every 3 ms | 5,405 | 471 | 875 | 2,601 | 264 |
| Java, small heap | 1 | 100 | 1, 2, 1 | parallel | followers every 20 ms | 6,605 | 128 | 314 | 2,594 | 373 |
| Java, small heap | 0.5 | 0 | 4, 4, 2 | G1 | | 1,693 | 11.0 | 69.9 | 145 | 211 |
| Java, small heap | 0.25 | 0 | 3, 8, 1 | G1 | | 1,016 | 4.5 | 22.1 | 63 | 54 |
| Java, small heap | 0.5 | 2 | 2, 2, 1 | G1 | no verification | 2,015 | 7.9 | 28.6 | 60 | 62 |
| Java | 1 | 5 | 2, 2, 1 | G1 | | 3,616 | 11.6 | 45.8 | 120 | 2 |
| Java | 1 | 5 | 3, 3, 1 | parallel | one request in flight | 3,373 | 12.1 | 34.0 | 87 | 3 |
| Java | 0.25 | 0 | 2, 2, 1 | Shenandoah | **passes** | 1,089 | 3.3 | 10.6 | 50 | 3 |
| Java | 0.25 | 1 | 2, 2, 1 | parallel | **passes** | 1,118 | 4.4 | 15.1 | 40 | 7 |
| Java, with fsync | 1 | 5 | 2, 16, 8 | G1 | one request in flight | | | | | 9 |
| Java, with fsync | 0.025 | 0 | 2, 16, 8 | G1 | | 127 | 16.6 | 91.4 | 819 | 1 |

The run with fsync at load factor 1 took over 50 s to drain its 15 s, and a time limit of ours ended it during the final check.
Workers lingered 100 ms in most of the first twelve rows, and tail readers fetched every 2 ms at load factors of 0.25 and below.

The published settings join the threads and the single request of the best run at load factor 1 with the collector of the best at 0.25.

**What it shows.** The brokers take about 8 cores at a quarter of the load and 11 at all of it, nearly all in their request and
fetcher threads; compiling takes 0.3. A request costs far more than its bytes, so the score rises only as latency is given up.

**What it does not.** Each row is one run, several things change between rows, and the machine was not equally quiet. Nothing between load
factors 0.25 and 0.5 was tried. With fsync the search had only begun. The clients take 13 of the 32 cores at load factor 1.
