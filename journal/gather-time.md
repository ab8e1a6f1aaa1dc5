# How long to gather a batch

A busy container writes to its log on a beat. A longer beat means fewer syncs and wake-ups, and a longer wait for each append.
These are single runs of the [short pipeline](../docs/performance.md#short-variants) at 2737284, with `ANABRANCH_GATHER` set. Runs differ by about 5%.

| gather | score | log servers' CPU s | hosts' CPU s | ack p50 ms | ack p99 ms |
| --- | --- | --- | --- | --- | --- |
| 1 ms | 13,776 | 20.4 | 35.3 | 8.2 | 17.4 |
| **4 ms** | 16,844 | 14.7 | 30.5 | 9.3 | 17.3 |
| 8 ms | 17,704 | 12.1 | 30.6 | 11.8 | 20.8 |

The default stays at 4 ms. Going down to 1 ms costs 18% of the score, and buys a millisecond at the median and nothing at p99.
Going up to 8 ms gains no more than runs differ by, and misses the limit of 20 ms.
