# The path of large bytes

The pipeline's hosts send about 165 MB/s to log servers, 165 MB/s to the file store and 205 MB/s to readers. In a profile
of servers that used 170% of a core, the hosts' `writev` was 26 points, 16 of them the kernel zeroing pages and copying into
them. Their own copies were 8, their checksums 6, and the file store 10.

Figures are points of a core, from `perf` on 22 s of the pipeline, on a machine so busy that every run missed its latency
limits and totals varied from 130 to 205. So each change is judged against something in the same run.

## Sending without a copy: built, and left out

`MSG_ZEROCOPY` copies on loopback, so we used `vmsplice` into a pipe and `splice` into the socket, for parts of 64 KiB and
more. The kernel then reads our memory as late as the peer's `read`, so it was only for log appends and pieces of objects,
whose receivers check a checksum that was copied. For the measurement, hosts switched between the two ways every 70 ms, and
samples were sorted by their time.

| run | all servers, copying | hosts' large sends, copying | the same, splicing | receivers' `recv` | net saving |
| --- | --- | --- | --- | --- | --- |
| BBR | 129 | 14.8 | 17.3 | +1.2 | -2.9% |
| Reno | 205 | 23.6 | 17.0 | +1.8 | 2.3% |
| Reno | 157 | 18.1 | 11.8 | +1.2 | 3.2% |
| Reno | 164 | 16.5 | 12.4 | +2.2 | 1.2% |
| Reno | 187 | 18.8 | 14.5 | +2.9 | 0.7% |

We had hoped for 6%. The kernel takes and drops a reference to every 4 KiB page, and the receiver's copy got dearer, probably
because its source is no longer freshly written. About 2% does not pay for `unsafe`, a pipe for each connection, and a peer that
can receive reused memory. We had set the bar at 3% beforehand.

## Pacing on loopback

Under BBR, splicing *lost*. Half of its time went to arming and serving the timers that pace packets, which a profile shows as
`_raw_spin_unlock_irqrestore` under `tcp_write_xmit`, and not under BBR's name. In a profile with ordinary sends, BBR's own code
was 0.5% of the samples on the servers' main threads and pacing 2.2%. Sockets on loopback addresses now ask for Reno, and those samples are gone. On a real
network the machine's default stays, so this gains nothing there, nor on a machine whose default is Cubic. Kafka's sockets, and the floor's, keep
the default in our comparisons.

## Filling objects in order

An object used to be zeroed, filled in the log's order, checksummed by block, and checksummed again by piece as the file store
pulled it. By then each pass found it cold. Now the events are sorted first, and each block is filled, sealed and checksummed
as a whole in one go. The store checks that same checksum, so damage in the host's memory after sealing is caught as well.

| one run each | copy | zeros | checksums | for scale: checking writers' events |
| --- | --- | --- | --- | --- |
| before | 4.3 | 0.9 | 2.9 | 2.1 |
| after | 4.2 | 0 | 0.7 | 2.4 |

The price is that an upload keeps the entries it draws on until its object is full, up to twice the object's size. From an entry
that is mostly other streams' it copies the events out instead, which we did not measure.

## Not tried

- The file store's copy into aligned blocks is 1 to 2 points. Avoiding it needs a connection that places a body on a page
  boundary, and a second way to write for when it has not.
- The copy into an object's blocks stays, because the same blocks serve readers from the cache.
