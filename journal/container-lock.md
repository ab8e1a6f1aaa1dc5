# The container's lock, and a beat at a time

## The problem

`fenwick-dense.toml` failed at half its load, and a backlog grew after 20 s with no host thread full. That turned out to be three things.

Runs are of plain builds with TLS and etcd, with files in memory unless stated. *Quiet* is an idle virtual machine of 32 AMD EPYC cores. *Busy* is 20 cores of an Intel one that was compiling, at real-time priority. Each figure is from one run.

| quiet, a1eed22a, load factor 0.5 | outcome |
| --- | --- |
| on memory that the virtual machine had never touched | Collapses. Touching memory ahead takes 1.5 cores, and the log servers twice their usual CPU |
| on its disk | Collapses |
| after 90 GB had been touched and freed | Keeps up, but the ack p99 is 26.9 ms, against a limit of 25 |

1. **Fresh memory or a slow disk starts the trouble.** The run fills about 30 GB of files and heaps, and the hypervisor must back each page. A host cannot avoid that.
2. **The clients keep it going.** In both collapses the twelve terminal threads were full until the load ended, and no host thread was over 0.6. In the one where it was measured, 82% of their time was in user code. A late write cost them far more than a prompt one.
3. **Terminals waited for the container's lock.** That is this entry.

## Who held the lock

Hosts were sampled 999 times a second with call stacks, on the busy machine at load factor 0.25. A run of consecutive samples in one function shows how long that went on.

| under the lock | share of the hosts' samples | at a time |
| --- | --- | --- |
| recording an object's appends | 3.9% | 7 ms, six times a second in each container |
| checksumming and copying transactions' events, with the lock taken for each append | 2.6%, and 0.9% spinning for it | briefly, but 86 times a call |
| readers that emptied the inbox, since they took the lock as writers do | 1.3%, and over 5% on one busy host | each moved writers' marks to its own core |
| summing all held appends at each look of tiering | 0.5% | |
| a snapshot | 0.3% | 12 ms, every 5 s |

## The changes

| change | its own effect, in such a profile |
| --- | --- |
| An object's appends are recorded 512 at a time. The collector waits meanwhile, since the object may look unused until the last | The same 3.8% of the CPU, in holds of under 1 ms |
| Events are checked and copied by the thread that received them, and a call takes the lock once for each container | Taking transactions' appends fell from 7.1% to 5.3%, and the part under the lock from 4.5% to 2.2% |
| Readers and orders leave the inbox alone, and a read that the cache holds takes the cache's lock once | Subscriptions fell from 17.0% to 13.4%. Some of that moved to the driver |
| Every small write goes through the inbox, and the driver sorts a beat by segment | Each segment gets one extent for a beat. In two pipelines that ran at the same time, hosts took 1.49 cores with the sort and 1.54 without |
| Anonymous writers' marks are in a hash table with a random key | Finding one fell from 2.4% to 1.3% on the pipeline |
| A host keeps each ticket's key and client | Opening a datagram fell from 5.2% to 3.5% on the pipeline. Four hashes for each event became one |
| Each sender's held appends are summed as they come | Planning objects fell from 1.2% to 0.9% |
| `Env` is one pointer, where it was six | Not measured. Each append cloned it |

The later profiles are of a build with frame pointers and incremental compilation, so the shares are only roughly comparable.

| quiet | 6c58596a | with all of them |
| --- | --- | --- |
| `fenwick-dense` at 0.5, on touched memory | **fails** | **passes** |
| ack p50; p99; p99.9, ms | 8.9; 27.9; 39 | 6.5; 16.9; 26 |
| commit p99, ms | 54 | 32 |
| hosts, cores | 9.7 | 8.2 |
| score | 11,435 | 13,394 |
| `pipeline` for 14 s with commits every 2 s, twice each: score | 18,826; 18,291 | 18,363; 18,363 |
| its ack p99, ms | 13.9; 13.8 | 13.8; 13.9 |

The first dense run lost 0.9 cores to other tenants and the second none, but the undisturbed run of a1eed22a above agrees with it: 26.9 ms and 9.5 cores.

**The pipeline's score has not moved.** We had expected a tenth. Its hosts have one thread, so nothing waited for the lock, and what was taken off the terminals' path is about 4% of a host.

## With the clients' changes too

These ran 4f8842eb on the quiet machine, which lost under 0.3 of a core to other tenants. Every run that ended verified all its events.

| workload | outcome | ack p50; p99, ms | commit p99, ms | cores: servers; clients |
| --- | --- | --- | --- | --- |
| dense at 0.5, on untouched memory | **fails**, but no longer collapses | 28; 1,118 | 11,436 | 14.1; 10.9 |
| dense at 0.5 | passes | 6.8; 18.2 | 32 | 10.2; 10.0 |
| dense at 0.75 | keeps up, but **misses** 25 ms, and 32 s from end to end | 17; 45 | 108 | 12.5; 12.8 |
| dense at 1 | **falls behind**, and was stopped at 30 s | | | 7.8; 22.4 |
| `pipeline` at 4, for 18 s with commits every 3 s | passes, with a score of 20,836 | 6.1; 14.1 | 43 | 7.4; 6.8 |

At 0.75, an average of four host threads and six client threads were waiting for a core. At 1 the busiest client thread was full, and no host thread was over 0.65.

## One host's ceiling

`scripts/bench-ceiling` ran 82142a3e on the busy machine, with commits every 3 s. Each row is one run.

| cores | events a second | cores used | ack p99, ms | outcome |
| --- | --- | --- | --- | --- |
| 1 | 20,000 | 0.7 | 17 | passes |
| 1 | 35,000 | 1.0 | 512 | its thread is full |
| 2 | 35,000 | 1.2 | 18 | passes |
| 2 | 50,000 | 1.5 | 18 | commit p99 546 ms |
| 4 | 70,000 | 2.3 | 13 | passes. No higher rate was run to its end |

On eight cores, an earlier build of these changes took 150,000 a second with 4.8 cores. Until the profiler began, each half second had an ack p99 of 11 to 25 ms, and the slowest commit of each second took 20 to 200 ms. Both then grew, and the run failed.
Its four urgent threads were at 0.58 to 0.75, and its four others at under 0.5. Each container took a snapshot of 8 ms every 0.8 s. **200,000 a second is missed,** and sixteen cores were not run.

Two things are worth trying. When threads are short, `Layout::for_demand` divides them by load, though urgent threads should be filled less than others. And reading the sockets at the half beat too would halve the burst that writers wait for.

## What was not built

| option | why not |
| --- | --- |
| One record for each segment and beat, and one array of answers | All that a container does for terminals is 10% of a pipeline's host. Halving it would gain under 4% of the score, for a second format and a second path |
| Handing a batch of datagrams to containers at once | The shared locks on that path are about 4% of one host at 150,000 a second |
| Shadows indexed by transaction | It would make recording cheaper, but a stream's deletion would then look at every transaction |
| Snapshots in steps | They are now the longest hold, at 9 ms. It needs a state that can be copied on write |
| Fewer probes in an idle cluster | See below. It trades against the time to notice a failure |

## The roofline, and what stands in the way

The work that the pipeline needs is 14 µs of server CPU for each event, which is a score of 70,000. A bare model of it takes 23 µs at this load. We take 47, so **the aim of 45,000 is missed by more than half.** Hosts take 33 of those, log servers 9, the file store 2, and etcd and the controllers 4.

| a pipeline's host, at 40,000 events a second | share |
| --- | --- |
| the kernel: TCP, datagrams, writing objects, sleeping | 33% |
| ciphers, checksums and copies | 21% |
| datagrams: keys, decoding, rights, repeats and answers | 13% |
| the container: judging, logging and releasing | 10% |
| deliveries, without their bytes | 5% |
| all else | 18% |

No function of ours has over 1.3%. Without any of our own logic the score would be about 33,000, since half of a host and most of a log server is the kernel and the bytes. On loopback a sender also pays for its receiver's side of the kernel.
Going further needs fewer bytes or fewer packets: objects that are not assembled by copying, or several events in a datagram.

More load does not help. At load factor 4 the servers took 46 to 57 µs an event, on a machine that was then half full, so threads probably shared physical cores.

**An idle cluster** of three hosts with waiting workers takes 0.23 of a core: hosts 0.09, etcd 0.07, controllers 0.04 and log servers 0.02. That is about a sixth of a pipeline's whole run. Its profile has no hot function, only 3,300 wake-ups a second, of which 2,000 are etcd's.

**The dense workload** at 0.5 takes 9.6 cores of servers and 9.6 of clients, so at full load it would not fit on 32 with any slack. Much of the hosts' time there does not depend on the load: by arithmetic, its workers make up to 77,000 shadows a second, and four of them each look through every segment.

**`--memory`** held. With 1,200 MB, a host peaked at 707 MiB on the dense workload at 0.4, and at 833 MiB on the pipeline at 4. Both runs were on the busy machine and overloaded, which is when queues are fullest.
