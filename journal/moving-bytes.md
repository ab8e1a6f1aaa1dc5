# Moving bytes: wide output, objects written in place, and what a log server costs

"µs" is CPU for each terminal event. Unless stated, runs are of `pipeline.toml` at 40,000 events a second with commits every 3 s, TLS and etcd.
They were plain builds on 32 quiet cores of an AMD EPYC without AVX-512, taken in turn, and measured for 9 s while all three stages ran.

## Output that is spread over many containers

A worker's transaction was deferred only if it had 16 KB for each container, and no smaller call was ever held. One of Fenwick's has 3 MB. So in the simulator the log took 0.15 bytes for each byte of output on 80 hosts, 0.71 on 160, and 3.1 on 200.
A host with several containers reaches that point sooner, and multiplies the calls too.

The threshold asked the wrong party. A container makes its objects of all participants' events, and already sends through the log what is too little for one. Now:

- Half a megabyte in all earns a cut-off, and 16 KB in all may be held.
- A call has one host's appends to one stream. The steps in which a worker sends its rest go by host, or they would divide that call again.
- The smallest object that is worth making is divided by the number of the host's containers. By arithmetic, two containers would otherwise leave Fenwick's output near that limit. Thin loads may then make twice as many objects.

| `wide_output.rs`: 36 of Fenwick's workers, one seed | all bytes that log servers receive, for each byte of output | calls for each transaction |
| --- | --- | --- |
| 300 hosts | 0.23 | 303 |
| 10 hosts with 30 containers each | 0.18 | 11 |

Objects there are of 128 KB, since a real stage has a hundred times as many workers. With 12 workers the second row was 0.31 to 0.55, much of it snapshots and objects' records, which more workers share.
The figures from before are of another harness, and the changes were not measured apart. Fewer than 120 calls on 300 hosts needs streams that keep to some of the hosts, which is not built.

A call is answered when its slowest container is done, so a late container makes its siblings look late, and they may all make detours. A commit waits for all of them anyway. Writers' calls and probes still go to one container, since a writer's events are awaited one by one.

On 300 hosts the test at first showed 2.8 to 4.7. Its seed had drawn a time for each poll, which all nodes pay on one clock, so the cluster was overloaded.

## An object is written in place

Every byte of an object was encrypted, sent, received, decrypted, checksummed and copied before the file store wrote it, and all but the write were on the store's one thread. A host nearly always uses the instance on its own machine.

Now the store names its draft, and a caller that finds that very file under the same kernel writes into it. The store still grants each range under its cap, syncs and publishes. Any other caller sends pieces as before.

| three runs of each | file store, µs | all servers, µs | score | ack p99, ms |
| --- | --- | --- | --- | --- |
| pieces, on a disk | 3.6; 3.4; 3.3 | 54.4; 52.6; 50.5 | 17,000; 17,000; 17,600 | 16.2; 15.8; 15.6 |
| **in place, on a disk** | 0.65; 0.63; 0.62 | 45.6; 44.1; 45.5 | 20,000; 20,500; 19,500 | 15.3; 14.8; 15.5 |
| pieces, in memory | 18.3; 5.6; 5.3 | 65.0; 55.7; 54.9 | 14,300; 16,700; 16,800 | 15.6; 14.9; 14.4 |
| **in place, in memory** | 1.8; 1.9; 2.0 | 51.0; 46.4; 49.5 | 18,500; 19,400; 18,300 | 14.5; 13.9; 14.3 |

The 18.3 was the machine's first run, and probably paid for memory that had never been touched. We had expected to save 3 µs, and saved 7: hosts fell by 4, though they now make the writes. **It gains nothing with S3,** where the bytes must cross a network.

| option | verdict |
| --- | --- |
| Pass a descriptor over a Unix socket | It also works across users, but needs a second listener and a second protocol. |
| **Name the file, and compare kernel, device and inode** | Chosen. The same kernel matters: under a network file system, the store's sync would not cover another machine's writes. |
| Have hosts use a shared directory | It has no cap and no outage, which the file store is for. |

At first the host checked each block's checksum again before the write, as the store does for pieces. That covers a millisecond of the seconds for which the events have been in its memory, and was dropped. The table was measured with it.

Each host has two writes under way, as the store had for all. So three hosts on one disk can have six, and the table shows no slower acknowledgement.

## Why a log server has no loop of its own

A model of the bare work took 2.7 µs on another machine, where our log servers took 7.4. Here they take 8.1. One profile, with the journal in memory:

| | share | paid for each |
| --- | --- | --- |
| `recvfrom`, `pwrite`, `fallocate` | 13%, 13%, 10% | byte |
| decrypting, checksums | 10%, 5% | byte |
| copying, nearly all into the batch | 7% | byte |
| `sendto`, `epoll_wait`, timers | 7%, 6%, 1% | wake-up |
| all of our own code, tokio and the allocator | 25% | entry |

On a disk, `fdatasync` takes the place of `fallocate`. A trace shows what such a loop would do already: for each entry one or two reads and one reply, and for each beat one or two writes, with 3.5 thread switches.
No function of ours has over 1%. So a loop of its own could save at most the copy and most of the last row, which is 2 µs of the servers' 45. It would be a second protocol, with its own heartbeats, flow control and checks of membership. It was not built.

| also not built | the most that it saves | why not |
| --- | --- | --- |
| Decrypting into the batch | 0.5 µs | An entry's place is known only once it has been admitted. Writing from the frames themselves pads each entry to a block, which every account of room must then know. |
| A larger first read, to spare moving 40 KB | 0.1 µs | When frames follow each other, more of the next one is moved. |
| Holding an append without copying it | 0.1 µs | The receive would then go into cold memory, and a small append would keep a large frame. |
| Holding appends in the object's own blocks | 0.5 µs | An object is sorted by segment, and its header and logged events come first. |

By these shares, a log server that takes all of 300,000 events of 1 KB a second needs a little over half of its thread. `crates/log-server/examples/measure.rs` offers that load from many logs, but has not been run since it was given that and TLS.

Nor has the file store been run at 1.2 GB/s. By the table its processes use 0.16 µs for each KB on a disk, and 0.5 in memory, mostly on threads other than the one that serves. So 1.2 GB/s would take 0.2 or 0.6 of a core.

Blocks that are dropped while a listing is pending were suspected of being read back. The file store's profile showed no reads with commits every 3 s, so that was left. Commits every 10 s were not profiled.
