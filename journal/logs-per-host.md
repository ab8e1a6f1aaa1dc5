# One log a host, or several

Each container has a log. More of them let a failed host's work be spread over several others, but each gathers smaller batches.
These are single runs of the [short pipeline](../docs/performance.md#short-variants) at 2737284, with `ANABRANCH_CONTAINERS` set, and one thread a host.

| containers a host | score | ack p99 ms | peak log MB | peak memory MB |
| --- | --- | --- | --- | --- |
| **1** | 16,844 | 17.3 | 1,141 | 549 |
| 4 | 14,863 | 24.3 | 1,745 | 777 |

The default stays at one: four cost 12% of the score, and miss the limit of 20 ms. What several might win was not measured:
a more even load after a failure, and a higher top rate with more threads.
