# Damage is looked for, and what no check can see is not promised

## The problem

Five open bugs were about loss that nothing noticed: [11](bugs/11-old-copy-of-storage.md), [1391](bugs/1391-salvage-omits-unmerged-commits.md), [1392](bugs/1392-standby-and-slow-listings.md), [1397](bugs/1397-offline-backup-misses-a-lost-end.md) and [1455](bugs/1455-interrupted-overwrite.md).
Each had been patched two or three times, with a cheap sign that stood in for reading: a time of modification, three sampled blocks, a size in a listing. Each patch left a hole.
A flipped bit changes none of those signs. So a log server counted an entry of a full file as a copy until someone read it, and `node wait` passed on that count.

There are two rules now. Whatever is stored is read back, and tools say when. What a read cannot show is listed under "Not promised".

## Log servers

A server reads each file as its next start would, and stops holding any entry that the start would not find. The owner's survey then sees a missing copy, and the repair that already existed does the rest.

| choice | taken | why |
| --- | --- | --- |
| Stop the server at any damage, as the check of times did | no | One bad sector would take a whole server's copies away, and a restart would not mend it |
| Check every batch's header in full files too | no | A start goes by the summary there. Dropping a readable entry for a byte that nobody needs could only lose data |
| Ignore a damaged summary or manifest | no | They can be made again from the batches and from memory, so they are. The next start then keeps its lineage |
| Tell a wait's pass by the time that the client has waited | no | It needs two clocks to agree in rate, and a suspended machine's does not. The client draws a random id instead, and a server remembers which pass is the first for it. The controller keeps nothing, so a new leader changes nothing |

A drain waits for a pass too. That was not planned: the check of times had covered drains, and deleting it would have let one count an overwritten copy.

The rates are reasoned, and not measured. 4 MB/s is about a hundredth of what a busy disk writes. Only files with held entries are read, and a healthy log is truncated within seconds, so most passes read a file or two.
An overwrite under a running server used to be noticed within a second. Now it takes a pause of 30 s and a pass, unless an operator waits. That is the price of noticing all of them. Each write to the journal saves two calls of `fstat`.

## Objects

Each container reads its objects at 4 MB/s, with a request counted as 4 MB at least. So it makes one request a second at most, and one in four seconds for objects of 16 MB. The first pass begins ten minutes after a takeover, and the next a day later.
An idle cluster and a run of the benchmark that is shorter than that therefore make no request for it.

A cursor in the log or the registry would let a new owner go on where the last one was. It would also be a new stored record, written for ever by idle clusters. A random start starves no object, and stores nothing. What it costs is that a container which moves more often than a pass takes never reports a whole one.

**It does not replace the spot checks,** which was the hope. They answer another question: whether this is the right storage, *before a put*. A put into an unfinished copy leaves two places that each lack something, and a pass that takes weeks cannot prevent that.
The scrub reports through them instead, so there is still one way to learn of a missing object.

A container does not know which losses an operator has accepted, so it goes on naming such an object. Hiding all damage in a stream that has any accepted loss was the cheap cure, and is worse.

## `salvage`

It ran the old cluster on a stale registry, for which every takeover could rebuild its log from what the servers held (`rediscover.rs`, 156 lines, last in 542beb5d). An offline backup did the same with other code, and bug 1398 was fixed in only one of them.

The first guess was that `--accept-loss` only had to stop refusing. That holds for lost objects and pieces, which it gives up as an operator would, so groups and writers are kept, where a salvage lost them.
It does not hold for logs that have gone back by different amounts. The controller then names segments and offsets that containers lack, or the other way round, and no cut can be taken. Making them agree would leave groups at positions that mean other events.
So the salvage's reader stays, inside the backup: it writes the events to a second private cluster with a new id, and that is backed up. The read-only mode stays too, since a running cluster needs it to stop.

Without `rediscover.rs`, a read-only owner would have gone on from a stale record, and told the servers to drop the later ledger. So a log that has gone back now gets no owner at all.

What a salvage could do and this cannot: work while the folders are on different machines, and go on serving reads of a log that had gone back.
