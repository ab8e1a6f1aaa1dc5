# A review of backups, deletion and the migration

An independent check read these parts as of 9bc8c6d6, for ways to lose data or to give a wrong answer. Each fixed bug's test failed before its fix. [A second check](#a-second-check) has read those fixes.

## Found

| bug | what | state |
| --- | --- | --- |
| [320](bugs/320-prune-after-a-promotion.md) | A prune that outlasted a promotion deleted the new cluster's objects | fixed |
| [321](bugs/321-tokens-of-an-abandoned-restore.md) | A restore kept the tokens of an earlier try with another backup | fixed |
| [322](bugs/322-position-in-a-lost-base.md) | A reader of a compacted stream missed a key after a restore | fixed |
| [323](bugs/323-inconsistent-index.md) | An index that was changed behind its checksum makes the command panic | open |

Seed 26 of `restore` also showed [bug 310](bugs/310-claim-without-a-value.md), and passes with its fix.
The reading missed [bug 311](bugs/311-prune-beside-two-runs.md): it took such races between runs to be too narrow to follow up, and the simulator then hit one. A second reading of that fix found nothing beyond what its file leaves open.

## Attacks that failed

Only the first was run.

| attack | why it fails |
| --- | --- |
| A promoted cluster holds the backup's objects until someone claims the storage. The `restore` scenario always claims it. | A leader that finds no container begun has had no break. See `a_promoted_cluster_deletes_the_backups_objects_without_a_claim`. |
| A restored container needs an index page in an object that the backup has dropped. | A page lies in an object no older than the events that it lists. |
| A standby's late upload is taken for the promoted cluster's object, or for a foreign one. | Its run is in every seed, and the cluster's own makers have higher numbers. |
| Compaction or retention deletes what a backup is copying. | The copy fails, and begins again from a later cut. Seeds are built only if the copies match the cut exactly. |
| A deleted stream's objects or writers pass to a stream of the same name. | They go by its id, and a restore skips ids. |
| The seeds are deleted before a log has its own. | A container serves only once its first snapshot is durable. |
| An append that went straight to an object is missing from a named writer's feed. | Both kinds of append end in the same function. |
| An upgraded container takes the last release's objects for foreign, or skips its events in a search by time. | A maker without a nonce is known if it precedes all the others, and unknown times count as the latest. |

## Read, and left without a test

- Two copies of one standby's location can each be promoted. The clusters then have the same id, so each accepts the other's positions.
- A request id does not name its cluster. An HTTP request that reaches the restored cluster at the old one's address is new there.
- A standby that first meets a container just as its location is promoted can leave an object that no seed explains. The cluster reports that as foreign.
- `backup verify` calls a backup whole if it was pruned during the check.
- A backup that holds retention goes on holding it while its location is down.

## A second check

Another independent check read every change to the servers, the clients and the backups from 9bc8c6d6 to 3534ce43. It found no loss, wrong answer or lasting stall in the fixes of bugs 67, 256, 291, 301, 310, 311, 320, 322, 340 and 350, in the queue of calls with orders, or in a writer's choice between maps.
It found [bug 361](bugs/361-prune-counts-a-half-written-index.md) in the prune, and [bug 362](bugs/362-tokens-of-a-try-between-two-promotions.md) beside the fix of bug 321.

It also judged the five points above, by reading. All are true, and none has been changed.

| point | judgement |
| --- | --- |
| Two promoted copies | A position from one could skip events in the other. It needs a step that the manual never gives, and now warns against. A fix needs a cluster's folder to be named apart from its id. |
| Request ids | The old id must be sent to the new cluster once that has issued as high a number, and before it forgets it. The request can then take effect a second time. The manual now says so. |
| The standby's stray object | Nothing is lost. But if the container's first listing has it, the host may also stop, until someone uses `--accept-foreign`. |
| `verify` beside a prune | It is deliberate, and a test pins it: a standby deletes each index after ten more. What it passes over is needed neither by that backup, which is gone, nor by the newest. |
| The hold on retention | It costs only room in storage. |

Two refusals may be needless. After a restore, a worker whose start is a position among compacted events is refused even if its group is in the backup. And a backup whose attachment is pruned just as it is read is called damaged.

## The removal of the rebuild

49fcb36e undoes 3f2fa2d7 in every source file. No code, schema or manual names the rebuild any more, and a search found no public item without a use.

## Fuzzing

Five targets are new: `tls-records`, `texts`, `released-records`, `table-calls` and `table-requests`. The last two add the calls and requests of compaction, keyed state and backups to the older ones. Each has a seeded test, as `backups` now does.

`backups` found bug 323 within seconds, and so explored little else. The other 17 targets ran for 60 s each, and found nothing. The machine was overloaded, so the runs of whole clusters were shallow.

| targets | inputs each |
| --- | --- |
| `values`, `texts` | 294,083 and 176,913 |
| `file-store-calls`, `released-records`, `frames`, `tls-records`, `registry-calls`, `batches`, `journal`, `log-server-calls` | 1,636 to 9,983 |
| `objects`, `table-calls`, `datagrams`, `client-calls`, `encrypted-datagrams`, `table-requests`, `http` | 35 to 165 |

`table-calls` also passed 500 seeds. No target has S3's error documents, the configuration file, the calls between controllers and hosts, or the new calls to log servers and the registry.
The logs' migrations are fuzzed only through the converter that they share with the registry's.

## Not reached

The repair of ledgers and the journal's reuse of files were not read, but only the truncations that lead to those. Nor was the planner of migrations. Nothing was run on real processes.
