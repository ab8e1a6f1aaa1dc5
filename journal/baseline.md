# The baseline

The baseline is commit 89b661b, the first at which the pipeline ran from start to finish. Nothing in it had been tuned.
These are three runs of `anabranch-bench run workloads/pipeline.toml --registry etcd` on an idle virtual machine with 32 AMD EPYC cores.
The third was on another such machine. Each verified all 2,400,843 events and committed 189 transactions, with no violation and no takeover.

| | first | second | third |
| --- | --- | --- | --- |
| `pass` | no | no | no |
| `score` | 13,002 | 12,984 | 14,548 |
| `server_cpu_s`, `client_cpu_s` | 184.7, 184.2 | 184.9, 189.7 | 165.0, 173.1 |
| acknowledgement p50, p99, p99.9, in ms | 7.5, 33.3, 51.3 | 7.7, 23.3, 32.5 | 7.2, 21.6, 32.6 |
| commit p50, p99, in ms | 26.5, 186.0 | 23.2, 107.7 | 20.8, 60.2 |
| `read_p99_ms` | 35.2 | 24.4 | 22.6 |
| `end_to_end_p99_ms` | 26,412 | 26,392 | 26,422 |
| `stall_s` | 0.24 | 0.13 | 0.06 |
| `peak_log_mb`, `peak_memory_mb` | 1,208, 1,242 | 1,208, 1,231 | 1,141, 1,232 |
| bytes written for each byte: logs, long-term | 12.8, 4.1 | 12.8, 4.1 | 12.8, 4.1 |

[The short runs that guided the tuning](wake-ups.md) suggested a gain of a quarter. Alternated with these, the tuned code gained 14%, 10% and 3%,
and what it really bought was passing the latency limits. [past-performance](past-performance.md) has those runs.
