# Long-term storage

A log is truncated once a put has returned, so a put must really be durable. And the file store's CPU counts
against the score, at 160 MB/s and more.

## What `object_store` does for a directory

Read in its source, version 0.14.2:

- By default it syncs nothing. `with_fsync(true)` syncs the file, renames it, and syncs its folder.
- It syncs the folders above only if that very put created them. A second put that finds a new folder already
  there returns without waiting for it, and so does a put after a crash in between. We therefore sync every folder
  up to the root after each put. This comes from reading, not from a power cut.
- It refuses an empty range, or one that starts at the end, and S3 does so in other words. After a failed read we
  ask for the object's size, and so tell "nothing there" from a failure.
- A crash during a put leaves a staging file, `name#1`, which it neither lists nor deletes. Nor do we: several hosts
  share the folder, so one cannot tell that another's is dead. The file store has no such leak.

For S3 it would sign each payload, which hashes up to 32 MB on the host's one thread. We send payloads unsigned,
and rely on TLS. The conformance tests passed against moto 5.2.7, and have not been run against Amazon's S3:

```
moto_server -p 9872 & curl -X PUT http://127.0.0.1:9872/bucket
AWS_ENDPOINT_URL=http://127.0.0.1:9872 AWS_ALLOW_HTTP=true AWS_ACCESS_KEY_ID=x AWS_SECRET_ACCESS_KEY=x \
  LOCATION=s3://bucket/prefix cargo test -p anabranch-storage --features test-s3
```

## The file store pulls

If hosts pushed objects, a cap of 0 would leave them in the store's memory or in full sockets. Instead the store asks
for each 2 MiB block when it has both a buffer and the bandwidth. It runs 32 puts at once, with two blocks each. A
held put is a waiting task, and goes on as soon as the cap changes. Each 256 KiB piece has a checksum, because an object
damaged on its way would be found only after the log's copy had gone.

## CPU

`crates/storage/examples/load.rs`: 240 objects of 16 MiB, three at a time, over loopback, to ext4 on a virtual disk.
The machine was busy with builds (load 24 to 36 on 32 cores), so differences under about 25% mean nothing.

| how | runs | put, CPU-s/GB | get, CPU-s/GB |
| --- | --- | --- | --- |
| direct I/O, 2 MiB blocks, 256 KiB pieces (chosen) | 2 | 0.39, 0.51 | 0.42, 0.44 |
| the same, through the page cache | 1 | 3.58 | 0.54 |
| the same, without `fallocate` | 1 | 0.39 | 0.41 |
| no file store: `object_store` to a directory, in the caller | 1 | 2.81 | 0.39 |

A few minutes later, three runs of each size, in turn:

| block, piece | put, CPU-s/GB | peak memory |
| --- | --- | --- |
| 2 MiB, 256 KiB | 0.29 to 0.32 | 40 MB |
| 1 MiB, 256 KiB | 0.31 to 0.36 | 31 MB |
| 4 MiB, 256 KiB | 0.27 to 0.31 | 54 MB |
| 2 MiB, 64 KiB | 0.26 to 0.37 | 32 MB |
| 2 MiB, 2 MiB | 0.32 to 0.35 | 48 MB |

Only the page cache matters: filling it cost seven to nine times as much. We expected sizes and `fallocate` to matter, and
could not see it. `fallocate` stays because a full disk then refuses a put before it is sent. In a profile of puts,
25% was copying in user space, 21% the kernel's copy from the socket, and 6% the checksum. Reading from the socket straight
into the aligned block would save that first quarter, but needs a protocol of its own beside our calls.

## A connection from before a restart

The test of a restart failed at first. The put had heard its connection break, but the list that followed used the other
connection, whose reset was still on its way. Every call on that connection can be repeated, so the client now does so, once.
