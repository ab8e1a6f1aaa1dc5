# What the fixes since release 0.2.0 cost

Each bug's file has its own cost. This is their sum at 00947a36, which has the fixes numbered below 1000 that were made by 2027-01-08.

Both builds were `cargo build --release`, without a profile. Each workload ran three times with `--tls --registry etcd`, in turn with 0.2.0, on an otherwise idle virtual machine with 32 cores. Times are milliseconds. No run broke a promise.

| | 0.2.0 | 00947a36 |
| --- | --- | --- |
| `pipeline.toml`: score | 15,605; 19,778; 21,974 | 21,704; 20,852; 20,882 |
| ack p99 | 75.4; 15.7; 15.2 | 14.7; 17.6; 120.7 |
| runs within the limits | 2 | 1 |
| registry's requests a second | 17.3; 17.6; 17.6 | 23.0; 23.6; 23.1 |
| `instant.toml`: score | 3,748; 3,661; 3,739 | 3,668; 3,738; 3,724 |
| ack p99 | 4.4; 5.0; 4.6 | 5.0; 7.7; 6.0 |
| end to end p99 | 56; 68; 56 | 59; 88; 72 |
| runs within the limits | 0 | 0 |
| seconds that the cores waited for other tenants | 1.0; 8.4; 1.5 | 2.3; 15.3; 13.9 |

The scores did not change. The registry gets a third more requests. Latency was worse in the later build's runs, but other tenants disturbed those more, so that needs measuring again.
