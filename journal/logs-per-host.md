# One log a host, or several

Each container has a log. More of them let a failed host's work be spread over several others, but each gathers smaller batches.
These are single runs of the [short pipeline](past-performance.md#the-pipeline) at 2737284, with `ANABRANCH_CONTAINERS` set, and one thread a host.

| containers a host | score | ack p99 ms | peak log MB | peak memory MB |
| --- | --- | --- | --- | --- |
| **1** | 16,844 | 17.3 | 1,141 | 549 |
| 4 | 14,863 | 24.3 | 1,745 | 777 |

Four cost 12% of the score, and missed the limit of 20 ms.

## Repeated: one against two

At 7c608e1, on an otherwise idle machine, in the order shown. The [commands](gather-time.md#repeated-10-ms-against-4) and the runs with one container
are those of the gather's comparison. Every run passed.

| containers a host | score | ack p99 ms | ack p99.9 ms | commit p99 ms | peak log MB | peak memory MB |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 22,958 | 14.4 | 16.5 | 34 | 671 | 517 |
| 2 | 24,789 | 14.6 | 18.4 | 37 | 772 | 524 |
| 1 | 23,311 | 14.9 | 17.3 | 36 | 604 | 545 |
| 2, the worst score | 21,123 | 16.0 | 21.8 | 34 | 805 | 522 |
| 1, the worst score | 21,463 | 16.1 | 20.2 | 41 | 638 | 490 |
| 2 | 22,216 | 16.4 | 21.9 | 33 | 772 | 520 |

**A second log has no cost in score that three runs can show:** the medians are 3% apart, and the ranges overlap. The log servers' CPU is much the same too,
6.3 to 7.2 s against 6.3 to 7.0. It does take a fifth more space in the log, and in each round it added 2 to 4 ms to the p99.9. Four were not measured again.

The default stays at one, since a second won nothing here. What several might win was not measured:
a more even load after a failure, and a higher top rate with more threads.
