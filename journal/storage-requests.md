# Tiering and reading when storage is far away

## The problem

With 30 to 100 ms to S3, a container tiered 62 MB/s and made 12.6 requests for each object. A cold segment was read at 22 MB/s, and at 3 MB/s beside 500 idle streams.
Deletions went one at a time, so 250 small streams made objects faster than retention removed them. On 80 machines, each put came with six reads and a listing.

## The roofline

Tiering is bound by what is under way. Eight objects of about 15 MB, at a mean delay of 65 ms, would give 1,800 MB/s if a put were one round trip.
By estimate each also spends 45 ms in SHA-256 and MD5, 100 ms in transfer, and 165 ms waiting for the check that follows it, which gives about 320 MB/s. Those parts were not timed.
A reader with 16 to 32 MiB under way can have 160 to 330 MB/s, since it waits for the slowest request.

## The changes

`scripts/bench-s3` has one container on MinIO, behind a proxy that adds the delay. All ran on eight cores of a machine that was otherwise overloaded, with the data in memory.

| | before | after, three runs |
| --- | --- | --- |
| tiering a backlog of 1 GB, MB/s | 62 | 219, 220, 229 |
| requests for each object | 12.6 | 1.72, 1.74, 1.76 |
| reading one cold segment, MB/s | 22 | 237, 244, 265 |
| the same beside 500 idle streams | 3 | 206, 236, 249 |
| reads for each GB | 4,000 | 1,040 |

The earlier reads were of 200 and 100 MB on shared cores, since 1 GB took too long. Such short runs show less gain, because uploads and read-ahead begin small: 100 MB on the shared cores were tiered at 42 MB/s with five requests an object, and read at 69 and 84 MB/s.

- **Checks before puts come from a budget** (`storage/check_budget.rs`). A container checks a burst of eight, and then one put in 64 and one every 30 s. A busy cluster replaces its badge every 2 s, which already shows most old copies.
- **Puts to S3 share the check that follows them** (`storage/s3/volume.rs`), and that check is one request where it was three around each put. Every put still waits for one that began after it ended.
- **A put stands in for a probe,** and a probe of a file store is one request where it was two.
- **Storage with over two places is not listed before puts,** and its badge is renewed 250 ms less often for each further place.
- **Deletions go a thousand to a request,** or 32 at once on other storage. After 150 s, 250 small streams had 785 objects left of 3,753, at 1.4 requests for each. In the simulator, deleting one at a time left 1,898 of 2,345.
- **Prompt storage gets eight uploads at once,** and slow storage two as before.
- **Read-ahead is a window for each reader,** which doubles up to 32 MiB, in requests of 1 MiB. Only readers share its budget, where every open segment did.

The changes were measured alone only in part. With those to requests but still two uploads, 300 MB on shared cores were tiered at 69 MB/s with 3.5 requests an object, against 53 MB/s and 10.3 for 200 MB before. So nearly all the speed comes from the further uploads.
In the simulator, eight hosts make 1.4 requests an object with one file store or with 40. With a check before every put they make 4.9 with one.

On 35 s of `pipeline.toml` without TLS, requests fell from 2,529 to 581 for each GB of events, which is 1.6 for each object. Two runs that fell behind on the overloaded machine made 1,135 and 1,263, or 2.2 an object in the one that was counted. Those probably include reads, but they were not broken down.
Since [an object no longer waits for its manifest](bugs/113-index-fills-without-the-registry.md#the-second-fix), etcd took 3.9 to 4.6 CPU seconds there, where it took 6.6. Other changes landed between those builds.

## Options that lost

| option | why not |
| --- | --- |
| Always allow eight uploads | Room comes free only as uploads end. Even two full objects from each of five hosts stopped writers for 5 s on storage of 5 MB/s. So objects beside an owner's first are now small. |
| Check the bucket only before the log is truncated | It would save the last half a request. But events that bypass the log would be acknowledged from a bucket that had been swapped. |
| Let a check cover all puts in the next second | At one object a second, as each of 80 hosts makes, it saves nothing. |

## "entry 32 of log container-1 does not exist"

Seed 212 of `pipeline` logged that while tiering. After a restart, uploads had waited ten seconds for the challenge with their plans made. Their streams were deleted meanwhile, and the log was truncated.
It cannot be more than that. A planned entry leaves its stream's backlog only by that plan's own record or by the stream's deletion, the log is truncated only up to the durable backlog, and stream ids are never used again.
The upload now ends without a report. Reading this also showed that a put which *succeeds* after its stream's deletion stayed until the routine listing, up to ten minutes later. It is now collected in the next round.

## What comes next

- **On S3, a container that puts about one object a second makes over two requests for each,** by count about three. Its puts are too far apart to share the check that follows them. Objects without bypassed events could wait for a later check.
- **Tiering's own CPU is unchanged.** It copies each byte once into a block, and works out two CRCs, one for the block and one for the file store. In a profile of `pipeline.toml` on the overloaded machine, all the servers' CRCs were under 1% of their CPU, and all their copies 4%. The bypass copies each byte once more. Sealing a block once for the log and the object would remove the first copy.
- A host that starts lists every container in every place, which is 6,400 requests among 80 hosts with a file store each.
- Peak memory in those runs of `pipeline.toml` rose from 750 to 1,170 MB. How much of that is from further uploads is not known.
