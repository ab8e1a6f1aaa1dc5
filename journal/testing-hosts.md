# Breaking shards, stand-ins and objects written in place

This was an independent check of [shards](shards.md), [stand-ins](stand-ins.md) and [moving bytes](moving-bytes.md), by reading and on real processes.
It found no loss and no wrong answer, and two stalls: bugs [2060](bugs/2060-killed-host-keeps-its-port.md) and [2061](bugs/2061-stranded-owner-stays-on-a-full-log.md).
The programs were debug builds of bdb8d3f5 on four crowded cores, so later fixes are not covered.

## What is promised of them

| promise | what could break it | how it was judged |
| --- | --- | --- |
| Acknowledged means saved, and storage keeps what it accepts | a draft that is published unwritten, or changed by a host that wakes | Every host is killed, and then every payload is read back and compared |
| At most once, and in order by key | a container's inbox, or copies of a datagram at several shards | Each key's events are compared with the writers' records and times, and with what followers saw |
| A transaction is whole, and no cut splits it | one call for several containers, in a move or a scale | Each transaction is counted in two streams, at every cut and at the end |
| A stage's output has each input once | all of those | Its output is compared with its input, key by key |
| An old owner acknowledges nothing | a stand-in or a stranded owner | The same checks, after pauses of up to 35 s |
| Everything resumes unaided | a lost wake-up, or stale routes | Every client finishes, and the cluster becomes whole |

## Runs

A light load keeps a host on one thread. So *restless* runs used a copy of the program with four constants lowered: `ONE_THREAD_UP_TO` to 0.06, `URGENT_LOAD_PER_THREAD` to 0.008, `BULK_LOAD_PER_THREAD` to 0.02, and `LEAST_MOVED_LOAD` to 0.000001.
In the script's restless runs, every host then used all its threads. The script is in `unfinished/host-faults.patch`. It scales a stream about every 2 s, and stops a host while that has a draft open.

| run | faults | record | outcome |
| --- | --- | --- | --- |
| `--faults puts`, one thread in use | A host or store is paused or killed in a put, or the store restarts under a paused host. Then the stores are capped, out and full | 169,000 events, 908 commits | held |
| the same, restless on 8 threads, with logs of 64 MB | the same | 216,000 events, 1,240 commits | held |
| `--faults zones --hosts 6 --rounds 2`, restless on 6 | A zone is frozen or killed, or frozen with two of the four other hosts. Hosts stutter | 218,000 events, 1,141 commits | held, and no single write waited over 1.1 s |
| `--faults hang --disk ext4 --rounds 5` | A store's disk hangs under a host that is killed | 89,000 events, 472 commits | held, but showed bug 2060 |
| `anabranch-audit run --seed 2060 --light --slowdown 3 --faults 24 --at-once 4`, restless on 6, with TLS | 35 of the audit's | 1.2 million events, 27,373 commits | held |
| `commit-crash-scale.toml` at 0.08 of its load, with 4 hosts and 120 workers, restless, with TLS | crashes in commits and scales | 286,689 events, 1,350 commits | all verified. It failed the limit on latency, with a p99 of 101 ms |
| `--faults puts,zones --rate 25`, unchanged constants | both sets | | **No verdict.** The load filled the script's stores for good, so nothing was read back |

## Not tested

- Shards that spread under real load, with the real constants, and any release build.
- A power cut after a write in place. The audit's `total-power-cuts` and `lost-zones` were begun, and stopped for want of CPU. Run them first.
- A host in another container or under another user than its file store, and a host with one container stuck beside one that serves.
