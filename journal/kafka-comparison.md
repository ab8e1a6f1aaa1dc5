# Running Kafka fairly

**The problem.** A comparison is easy to win by accident: any slip in driving the other system is charged to it.

| choice | the alternative, and why not |
| --- | --- |
| Clients of its own, as threads, that record the same history | A common client interface would have had to hide scaling, cuts and shared transactions, which Kafka lacks. The generator, the measuring, the checker and the report are shared all the same |
| A warm-up that is not counted | Cold brokers spend much of a one-minute run compiling, which says little about Kafka |
| Waive only what it does not promise, and say so in the report | Failing it for interleaved transactions would tell nobody anything |

## Slips that were found

- **The partitioner.** The first run's widest commit went to 8 of 64 partitions. librdkafka's default hash is CRC-32, which is
  linear, so rekeying maps each partition to exactly one other. The workload asks for output that spreads. With murmur2 it was 64.
- **The flush.** The Rust crate's `flush`, which its commit calls, polls in steps of 100 ms. That was found by reading it. The
  worker calls librdkafka's own, which returns as soon as all is acknowledged.
- **Connecting to every broker at once** (`enable.sparse.connections=false`) was meant to keep connecting out of the measured
  time. In the one run with it that crashed a broker, workers hung until their transactions timed out, and then gave up. Without
  it, the same crash stalled them for 9 and 11 s in two runs. The cause was not found. Workers now also outlive a timeout.
- **Verification of transactional writes** (`transaction.partition.verification.enable`) is off in the brokers, and not only because
  it is less work. It was switched off after `crates/bench/tests/kafka.rs` had hung following a broker's crash. The root cause was
  never found, so it is not known whether that setting, Kafka or this benchmark's clients were at fault.

## Not done

A search for the best settings. Three clusters side by side on a heavily loaded machine never got through their warm-up in
time, so no figures came of it. `broker.replica.fetch.min.bytes` with a short `broker.replica.fetch.wait.max.ms`,
`consumer.fetch.min.bytes`, `terminal.linger.ms` and the brokers' thread counts are the ones to try, with `--kafka-set`.
