# Objects are compressed

## The problem

A JSON payment of 815 bytes took 848 in long-term storage, where Kafka with zstd took 129 to 182. Three things had to stay as they were: the score with incompressible events, the latency of a cold read, and the time to an acknowledgement.

## Where a reader finds a block

An index entry is a place among an object's uncompressed bytes. It is chosen when the object is planned, under the container's lock, and index pages of every release hold such places. So blocks keep their contents, and only their stored places change.
Nothing above the fetch of a block had to change: not the index, the cache, retention or quotas.

| option | verdict |
| --- | --- |
| Put stored places in the index | They are not known when it is written, and a page's layout can never change |
| Keep each object's table in the container's state | Snapshots would grow with history |
| Pad every block to the object's largest | The stride must still be learnt, and one random block spoils the object |
| A table in the object, read first | Two round trips for each object. A reader of one segment among 64 has about one block in each, so its rate would halve |
| **A table in the object, fetched together with a guess** | Chosen. The guess is the mean block of the stream's nearest known object, with a margin of a thirty-second of the distance. Only a new owner's first reads of a stream, and a change of its events' kind, take a second round trip |

A plain block's checksum covers its name and number, so a guess of "plain" proves itself, and needs no table. That is why an incompressible object is still byte for byte one of version 5, and is written in place as before.

One table would have made a bad sector cost 16 MB, where it had cost 256 KB. So there is a copy at the end, which a reader finds through a listing.

A header has the size of its maker's earlier objects, which lets two headers vouch for thousands. That size is now known only after compression, so each upload passes it to the next. Uploads still compress and put side by side.

## The level

`zstd -b` on 32 MB of payments in blocks of 256 KB, on a busy machine:

| level | ratio | MB/s |
| --- | --- | --- |
| **1** | 6.67 | 234 |
| 2 | 6.38 | 181 |
| 3 | 6.01 | 168 |
| 4 | 6.39 | 69 |

We had expected level 3 to be smaller. The short matches that it finds among random ids probably cost more than they save. Dictionaries were not tried, so the tiny objects of a quiet stream shrink little.

## Finding out cheaply

A sample of 4 KB from the middle of each block is compressed first, which is a sixty-fourth of the work. Counting the bytes' frequencies would be cheaper still, but is blind to repeats.
The sample misses a block whose middle is random and whose rest is not, and repeats that are more than 4 KB apart.

## Acknowledgements

A light host has all its shards on one thread, and a block takes about half a millisecond. So blocks go to other threads, four of an object at a time. Only the samples stay on the shard.
A transaction's appends that bypass the log do wait for their object, and so for its compression. The time of an upload, which includes that, already decides how early it begins.

## Figures

`make bench-storage BENCH=compression`, three runs on a quiet 32-core machine with the files in memory. Each run has `--no-compression` and the default in turn. The first two were disturbed by other tenants.
Hosts' time is for each event, from its write until it is tiered. A cold read follows a restart of every host.

| events | compressed | bytes each | hosts, µs | cold read, MB/s | the same with storage 30 ms away |
| --- | --- | --- | --- | --- | --- |
| 200,000 payments of 811 bytes | no | 844 | 6.1; 7.1; 5.5 | 1,312; 1,092; 1,590 | 711; 677; 683 |
| | yes | 141 | 7.2; 10.2; 7.2 | 1,776; 1,097; 1,785 | **626; 583; 624** |
| 2,000,000 of them | no | 844 | 3.4; 3.8; 3.0 | 1,562; 1,709; 2,848 | 1,299; 1,599; 1,902 |
| | yes | 141 | 5.7; 6.0; 4.8 | **1,266; 1,461;** 2,922 | 1,771; 1,609; 1,812 |
| 2,000,000 of 800 random bytes | no | 833 | 2.6; 3.7; 2.7 | 2,805; 1,383; 2,708 | 1,856; 1,403; 1,771 |
| | tried | 833 | 2.7; 3.6; 2.5 | 2,558; 1,711; 2,729 | 1,830; 1,749; 1,753 |

The short read at 30 ms is slower by 22 to 39 ms, which is the one round trip of a new owner's first guess. The long read from memory was slower in the disturbed runs, and not in the quiet one.

Runs of the pipeline differ by far more than 2%, so the cost to its score comes from a profile. In 10 s of `pipeline.toml` with TLS, zstd had 302 of the servers' 39,485 samples, or 0.76%. All of that is the sampling of random bytes.
The pipeline has not been run with compressible events. At 2 µs for each stored payment, and four stored copies, its score would fall by about a seventh.

## What is left

- The log is not compressed, so traffic between zones is as it was.
- A scrub checks checksums, and does not decompress.
- Objects are still planned at 16 MB of events, so compressed ones are of about 3 MB, and as many as before.
- An object of over 1,015 blocks stays plain. No setting of the command makes one.
