# Speed against the release

This compares 681d545b with 9ec11a6, which is release 0.1.0. The score is verified events for each CPU second of the servers.

| workload | 9ec11a6: median score (range) | 681d545b: median score (range) | ratio | runs that passed, before and after |
| --- | --- | --- | --- | --- |
| `pipeline.toml` | 14,056 (13,220 to 16,156) | 23,568 (23,259 to 24,629) | 1.68 | 2 and 2 of 3 |
| `ten-hosts.toml` | 5,988 (5,722 to 6,029) | 10,428 (9,819 to 11,024) | 1.74 | 3 and 3 of 3 |
| `instant.toml` | 6,223 (6,121 to 6,299) | 4,071 (3,996 to 5,144) | 0.65 | 0 and 0 of 3 |

All 18 runs verified every event, and none had a violation.

## Method

Both commits were built with `make build` and rustc 1.95.0 on a quiet machine of 32 cores (AMD EPYC, virtual, 128 GiB).
For 9ec11a6 that is an ordinary release build, which took 208 s. For 681d545b it is the [profile-guided build](guided-build.md), which took 467 s.
The commits took turns, the older first, for three rounds with no warm-up. Each turn ran the three workloads in the order above:

```sh
target/release/anabranch-bench run WORKLOAD.toml --tls --registry etcd --report report.json
```

The machine ran nothing else, but its physical host had other tenants, and the last three turns were disturbed.
These are the seconds for which its virtual CPUs waited for the host. They were counted for a whole turn, so they do not show which workload suffered.

| | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| 9ec11a6 | 4.6 | 1.0 | 208 |
| 681d545b | 0.8 | 302 | 130 |

The profile was trained on `ten-hosts.toml` and `instant.toml`, among others, but not on `pipeline.toml`. Its part of the gain was not separated.
Each commit ran its own benchmark program, so the clients' CPU includes changes to the load generator as well as to the library.

## Every run

Latencies are in milliseconds. The last figure is the bytes written to logs for each byte of events.

### `pipeline.toml`

The limits that were missed are 20 ms for ack p99, 100 ms for ack p99.9 and 30 ms for read p99.

| commit | round | score | server CPU s | client CPU s | ack p50 | ack p99 | commit p99 | end-to-end p99 | peak memory, MB | log bytes | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9ec11a6 | 1 | 14,056 | 170.8 | 192.9 | 8.86 | 15.26 | 37.97 | 26,422 | 790 | 4.59 | passed |
| 9ec11a6 | 2 | 16,156 | 148.6 | 171.2 | 8.47 | 14.84 | 37.43 | 26,423 | 757 | 4.54 | passed |
| 9ec11a6 | 3 | 13,220 | 181.6 | 192.2 | 10.33 | 35.39 | 220.39 | 26,436 | 927 | 4.76 | missed ack p99, read p99 (40.02) |
| 681d545b | 1 | 23,259 | 103.2 | 134.6 | 9.24 | 68.15 | 56.61 | 28,113 | 928 | 3.60 | missed ack p99, ack p99.9 (115.99), read p99 (68.45) |
| 681d545b | 2 | 24,629 | 97.5 | 128.5 | 7.84 | 14.24 | 15.23 | 28,207 | 907 | 3.50 | passed |
| 681d545b | 3 | 23,568 | 101.9 | 132.2 | 7.99 | 14.71 | 10.24 | 28,143 | 896 | 3.54 | passed |

### `ten-hosts.toml`

| commit | round | score | server CPU s | client CPU s | ack p50 | ack p99 | commit p99 | end-to-end p99 | peak memory, MB | log bytes | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9ec11a6 | 1 | 5,722 | 282.8 | 185.0 | 7.28 | 14.05 | 22.34 | 26,452 | 534 | 4.94 | passed |
| 9ec11a6 | 2 | 6,029 | 268.4 | 176.6 | 7.07 | 13.74 | 21.17 | 26,478 | 526 | 4.93 | passed |
| 9ec11a6 | 3 | 5,988 | 270.2 | 176.2 | 7.34 | 17.58 | 35.36 | 26,455 | 568 | 4.95 | passed |
| 681d545b | 1 | 11,024 | 146.8 | 119.1 | 7.60 | 13.16 | 18.56 | 29,414 | 525 | 4.10 | passed |
| 681d545b | 2 | 10,428 | 155.2 | 126.2 | 7.80 | 13.45 | 18.61 | 29,422 | 527 | 4.12 | passed |
| 681d545b | 3 | 9,819 | 164.8 | 130.2 | 7.89 | 13.69 | 19.44 | 29,435 | 556 | 4.12 | passed |

### `instant.toml`

The limits at p99 are 5 ms for an ack, 10 ms for a commit, 8 ms for a read and 50 ms end to end. No stall may exceed 0.25 s.

| commit | round | score | server CPU s | client CPU s | ack p50 | ack p99 | commit p99 | end-to-end p99 | peak memory, MB | log bytes | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9ec11a6 | 1 | 6,121 | 130.4 | 100.1 | 5.20 | 9.31 | 18.78 | 184.86 | 591 | 13.31 | missed ack p99, commit p99, read p99 (10.66), end-to-end p99 |
| 9ec11a6 | 2 | 6,223 | 128.3 | 100.6 | 5.16 | 9.26 | 18.23 | 182.42 | 593 | 13.32 | missed ack p99, commit p99, read p99 (10.51), end-to-end p99 |
| 9ec11a6 | 3 | 6,299 | 126.7 | 98.7 | 5.18 | 9.35 | 18.66 | 194.96 | 591 | 13.31 | missed ack p99, commit p99, read p99 (10.62), end-to-end p99 |
| 681d545b | 1 | 4,071 | 196.1 | 152.6 | 2.12 | 4.47 | 11.29 | 50.74 | 470 | 13.87 | missed commit p99, end-to-end p99 |
| 681d545b | 2 | 5,144 | 155.2 | 98.5 | 12.72 | 47.05 | 526.41 | 5,190 | 955 | 13.99 | missed ack p99, commit p99, read p99 (53.43), end-to-end p99, stall (2.19 s) |
| 681d545b | 3 | 3,996 | 199.7 | 153.0 | 2.16 | 4.93 | 12.88 | 54.57 | 640 | 13.87 | missed commit p99, end-to-end p99 |

## What got worse, or is still missed

- **681d545b's first run of `pipeline.toml` missed, with an ack p99 of 68 ms, and the cause is unknown.** The virtual CPUs hardly waited in that turn. The disk's latency was not recorded, and the run's timeline was not kept.
- **`instant.toml` passed in no run.** Its median end-to-end p99 fell from 185 ms to 55 ms, but both servers and clients use about half as much CPU again. The undisturbed run missed two limits narrowly. The run with a stall of 2.19 s was in the most disturbed turn, which may explain it.
- The end-to-end p99 rose from 26.4 s to 28.1 s on `pipeline.toml`, and from 26.5 s to 29.4 s on `ten-hosts.toml`. The limit is 32 s.
- The ack p50 on `ten-hosts.toml` rose from 7.28 ms to 7.80 ms, and the ranges do not overlap. Its p99 fell from 14.05 ms to 13.45 ms.
- The median peak memory on `pipeline.toml` rose from 790 MB to 907 MB, which is within the release's range.

## Release 0.3.0 against 9f48b3b0

`pipeline.toml` with TLS and etcd, in turn on a quiet 32-core machine with a disk. Both builds were plain, and each ran its own benchmark. Every event was verified.

| three runs each | 542beb5d | 9f48b3b0 |
| --- | --- | --- |
| score | 19,605; 19,548; 19,780 | 21,320; 21,012; 20,899 |
| clients' CPU, s | 152, 155, 155 | 140, 141, 142 |
| ack p99, ms | 14.8, 15.3, **236** | 14.3, 14.5, 14.9 |
| log bytes for each byte | 3.52 to 3.61 | 3.87 to 3.96 |

The score rose by 7%, where the aim is 60%. Neither the release's one miss nor the tenth more of log bytes was traced.
The manual's earlier row was of a guided build of f66b026a: 19,962, 19,628 and 22,545, with ack p99s of 66, 37 and 15 ms, of which only the last run was quiet.
