# Wake-ups in log servers and file stores, and why blocks are not sealed once

**The problem.** After [the new record layer](record-layer.md), most of what a log server or a file store spends is not on bytes. On our virtual machines, going to sleep and being woken costs a thread 10 to 40 µs, as much as decrypting several hundred KB.
In a profile of the pipeline, log servers took 11.6 µs an event. Decrypting, copying and checksums were 1.1 of that. They made 590 syncs a second, with six waits for each.

Figures are µs of CPU an event, from single runs of `pipeline.toml` and `ten-hosts.toml` with `--tls --registry etcd`, cut to 16 s with commits every 4 s, on a quiet machine of 32 cores.
That machine's speed drifted by a fifth between runs, so each figure is also given as a multiple of etcd's in the same run, which no trial touched.

| | `pipeline`: log servers | ÷ etcd | ack p50; p99, ms | `ten-hosts`: log servers | ÷ etcd | ack p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| each sync on another thread | 12.5 | 2.40 | 8.6; 15.6 | 53.2 | 4.75 | 6.5; 14.4 |
| **the serving thread syncs, with a standby** | 11.1 | 2.06 | 8.6; 15.8 | 47.7 | 4.30 | 6.6; 14.7 |
| and it naps while two logs of a sync group are missing | 9.3 | 2.16 | 8.0; 14.6 | 44.0 | 4.19 | 6.3; 14.4 |
| or `SO_RCVLOWAT` waits for the rest of a frame | 9.9 | 2.15 | 8.3; 15.1 | 44.6 | 4.09 | 6.2; 14.1 |

## Kept: the serving thread syncs

It saves 10% to 14% of a log server, and a tenth of all the machine's thread switches in `ten-hosts`. Blocking was [rejected earlier](one-sync-a-beat.md), since a stalled disk would silence the server.
Now the thread first sets a timer for 2 ms, which wakes a standby thread that runs every other task until the write returns. Setting and clearing it is under 1% of the server's CPU.
After a slow write, and for one of over 2 MiB, a pool thread writes as before, so a slow or saturated disk still overlaps with the network. io_uring was not tried again, since it mostly moves the same waits to a kernel worker.

## Kept: fewer waits for a put

The file store now looks for the witness in the trip that creates the draft, and writes the last block in the trip that publishes it. It writes a last part of a page through the page cache, where it used to pad it and truncate,
which waited for the disk once more. A listing looks at each file through the open folder, and no longer walks a path through `/proc`. Before, those were 0.9 µs an event for hand-overs, 0.2 for truncating and 0.7 for looking at files, of 8.2. The gain was not measured alone.

## Kept: waiting connections sleep through quiet ticks

On 80 machines, a client machine's workers spent 0.2 to 0.3 of a core on 3,000 connections that mostly waited. Each end woke each of them every 250 ms, to count silence or to consider a heartbeat, and the caller then also tried to read.
While all its calls are deferrable, an end now sleeps until a heartbeat is due or overdue. Any call, reply or heartbeat cuts the sleep short at the end of the current tick, so every timeout falls where it did.
That leaves one timer in eight, by counting. The last line of `cargo run --release -p anabranch-tls --features authority --example call_cost` measures it.

## What lost

Commit a64218d0 has these trials, and 5a064d69 removes them.

- **Naps and low-water marks** are within the noise, as the table shows. A low-water mark would also need a timer, since bytes that trickle in are a sign of life.
- **Turning `TCP_QUICKACK` off after each write,** so that replies carry the ACK, cut `ten-hosts` from 1,435,000 TCP segments to 1,398,000, and costs a system call for each write. Prompt replies seem to carry it already. A frame of up to 272 KiB is one write, or 112 KiB to a client.

## Not built: sealing a block once

An event is encrypted twelve times, but only three of those are of the same bytes. The stages' three objects bypass the log, and each reader gets a selection of its own. So the most that each design could save can be read from a profile with AVX-512,
in which hosts spent 2.2 µs an event on encrypting, log servers 0.39 on decrypting, and the file store 0.33, of about 75 for all servers.

| design | the most that it saves | what it needs |
| --- | --- | --- |
| A key for each sender, and one ciphertext for the three log copies | two encryptions of bytes that are in the cache: 0.15 µs | a protocol beside TLS |
| The same, and receivers store the ciphertext, with its key beside it, so that there is no key to lose | about half of seven decryptions too: 0.5 µs in all | new formats for journals and files |
| Sealed at rest, from the log into the object | one more encryption: 0.7 µs in all | as above, and an object could no longer be sorted by segment, or read in part |

Only half of a decryption is saved because a receiver must authenticate before it acknowledges. A CRC is linear, so anyone on the path could change the ciphertext of all three copies unnoticed, and an acknowledged event would be lost.
Without AVX-512 the figures are about three times as large, which is still 3% at most. That does not pay for a protocol of our own.

## Not built: sending by reference, and a lazy third copy

In the same profile the kernel's zeroing and copying for hosts' sends was about 1 µs an event. `vmsplice` would replace that with pinning pages, and encrypting into cold memory in place of one warm buffer. It [gained 2% earlier](large-bytes.md), and cannot know on loopback when a page is free again.

Sending the third copy of a log's entries in batches would save nearly a third of all syncs and calls. But each acknowledgement would wait for the slower of two servers, and not for the second of three.
