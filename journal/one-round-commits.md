# Wide commits in one round

## The problem

Each of Fenwick's workers writes 3 MB in ten seconds, 12 KB to each of 256 segments on 80 hosts. Counts from 80 machines ([eighty-secure-hosts](eighty-secure-hosts.md)) showed that it called every host twice. One call left a second before the tick, and could bypass the log. The other left at the tick with the last second's events, and could not. On those machines a call costs as much as 60 KB, so the second round cost about as much as the first. It also had the worker wait for the slowest of 80 hosts, and a quarter of those calls ended in a detour and a pull.

## Options

| option | calls to each host | through the log | against |
| --- | --- | --- | --- |
| As before | 2 | a tenth at best; 37% was seen | |
| Send everything at the tick, through the log | 1 | all | 22 MB/s more each way at each host, on top of 38 |
| Send everything at the tick, and have it wait for an object | 1 | none | The commit waits for other workers' company and for storage, 300 ms or more. Some workloads allow 100 |
| Send the last second's events to one host, and have the others pull them | 1, and a pull | twice | Pulls are calls too |
| **Stop taking input shortly before the tick, and send everything then.** Chosen | 1 | none | Events take longer through the stage |

Only the first and the last were built. The others were ruled out by arithmetic.

## The cut-off

A worker takes no input for the last 950 ms before its tick. It does so only if it commits every 9.5 s or less often, spent under half of that on its batches, and has 512 KB of output, with 16 KB for each container. So a busy stage loses no throughput, and a small one no time. The output leaves in sixteen steps, 28 ms apart. Eight steps of 20 ms were tried first, but a client machine there spends about 27 ms of CPU on each MB, and is held up whenever it passes its quota.

**This moves the flush from after the tick to before it.** The benchmark times a commit from the tick, so part of the gain in that figure is only a shift. The end-to-end time pays for it: 0.95 s more at each stage, on average.

A cut-off of 750 ms was tried first. It changed when plain transactions send, and left objects near their smallest size, for 0.2 s. Halving the smallest call that may wait, to 8 KB, doubled the calls of workers that tick together, and was undone. The smallest object for such appends went from 1 MB to 512 KB.

The test of this found an older waste. A call is cut at 1 MB, and a remainder under 16 KB could not wait, which sent the whole megabyte before it through the log.

**Deliveries** to a worker are gathered for up to a second while its tick is far off, and for a third of the time that is left as it nears. They were 200 ms apart throughout.

| a second, at the peak | before | after |
| --- | --- | --- |
| calls with appends, from a client machine, of which 165 are the audit stream's | 732 | 409 |
| MB of transactions through a host's log, with detours and pulls | 5.0 | 0.4 |
| detours, from a client machine | 76 | 0.8 |
| replies and deliveries, from a host | 1,350 | 734 |

The runs had different machines, and other changes beside this one. The first was overloaded, which adds to each of its counts. In the simulator, one such worker adds 0.7% to what a log server is sent.

## Objects on their host's machine

The file store spread objects over its instances by their names. With an instance on each machine, each host therefore sent 15 MB/s to other machines and received as much, which was 38% of its bytes. Any one instance that was slow or down also held up every container.

A maker now pins its objects to the instance at its host's own address, if there is exactly one, and there are at least half as many hosts as instances. The pin is the ending of the object's name, so any later owner finds it, and older names are found as before.

| `fenwick-wide`, on the same 80 machines | MB/s that a host's machine sends | cores busy | outcome |
| --- | --- | --- | --- |
| spread | 39 | 1.57 | One starved machine fell behind at 78 s, and held up every commit. Stopped |
| pinned | 25 | 1.41 | Kept up to the end |

**This gain is the file store's alone.** With S3 a host sends those 15 MB/s and receives none, which lies between the two rows, and has not been run at this size. The cost is that a host with more load fills its own instance sooner.

## The score at 29f0ee48

These are three runs each, in turn with 9ec11a6, on a quiet machine of 32 cores with TLS and etcd. They include every change between the two, not this one alone.

| workload | score at 9ec11a6 | score now | ack p50, ms | ack p99, ms | end to end p99 |
| --- | --- | --- | --- | --- | --- |
| `pipeline` | 15,674; 14,621; 14,474 | 18,209; 19,736; 20,870 | 8.8 to 8.5 | 15.2 to 15.7, and one run missed with 21.1 | 26.4 to 28.1 s |
| `ten-hosts` | 5,877; 5,996; 5,942 | 8,961; 9,466; 9,789 | 7.1 to 8.1 | 13.8 to 14.1 | 26.4 to 29.4 s |
| `instant` | 5,710; 5,762; 5,864 | 4,010; 3,939; 3,921 | 5.5 to 2.6 | 10.1 to 6.2 | 204 to 68 ms |

Latencies are medians of the runs. `ten-hosts` still logs 4.7 bytes for each byte, where `pipeline` fell from 4.5 to 3.8. That is not traced.
