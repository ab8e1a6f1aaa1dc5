# Bug 11: moving the storage as the runbook says loses what was tiered after the copy

## How it showed

The folder was copied, and hosts were restarted on the copy one by one. Each took it. All that had been tiered since the copy was only in the old place.

## Cause

The badge never changed, so a copy of any age had it. The runbook did not say to stop the hosts.

## Fix

The runbook has a section "Moving the storage", which stops every host before the last copy.

The badge now has a generation. When it has put an object, unless the badge has only just been replaced, a host puts a new badge beside the last, and then names it in the registry. A host that starts on storage with neither that badge nor a later one stops, before it has put anything there.
A running host follows the registry, so it also refuses an old copy that is swapped in under it, or the original once another host has gone on in a copy. No put waits for the registry.

The badge alone lets two kinds of copy pass: one from after the last renewal, and one that is unfinished. So a container's new owner also looks for the objects that its log refers to (`object_check.rs`).
It puts nothing until it has found each stream's newest, which an old copy lacks, and has listed the older ones. It waits only ten seconds for a listing that is slow or fails.
While any object is missing, the container puts nothing, `status` names the object, `AnabranchObjectsMissing` fires, and `node wait` does not end.
A check that the storage does not answer holds `node wait` for ten seconds, and `status` then says `OBJECTS NOT CHECKED`.

A copy can also be swapped in under a running host. So before each put, and every five seconds, an owner looks for the few objects that a copy is likeliest to lack: its latest, and its last by name (`spot_check.rs`).
A put also waits for a listing of all the container's objects, unless listings would then take more than a fiftieth of the time.
Reads and the collector's listing, which comes every ten minutes, can miss an object too. Whichever finds one missing stops the puts, and starts the full check.

The containers share the storage, so each owner writes the outcome of its check to the registry, and every host follows those records (`verdicts.rs`). While any container lacks an object, none puts anything.
A new owner's first put waits until every other container's present owner has given its verdict, for ten seconds at most.

## What remains

**A part of this bug is open.** A file that was cut short within a sector is not noticed until it is read (see the end). And in two cases, objects are still put into an incomplete copy. The missing objects are then still in the other place, and `status` names them once they are missed, so events are lost only if an operator discards either place before bringing the two together.

**1. A copy that lacks only an older object is swapped in under a running host, between a listing and a put.** That interval is up to fifty times what the last listing took.

No rule can keep every put out of such a copy. The storage can be swapped after the last answer that the host gets and before its put arrives, and a put can be made conditional on one other object at most.
A rule can keep such a put from *counting*, though: the log is truncated only once a listing that began after the put has shown all the objects together.
We built a listing before and after every put. It passed the tests in `containers`, and those of bypassing and collection in `pipeline`, but they have few objects. Each put then costs two listings of all that the container has ever kept, so tiering slows without limit as data accumulates.
With 100,000 objects in a bucket, that is 200 requests in sequence for each put. We judged that to be a new bug for every cluster, and did not keep it.
Two fixes are left to try. One listing could confirm many puts at once, if objects that wait for it did not stay in memory. Or a folder and a file store could say when their folder has been replaced by another.

**2. The container that lacks an object has not said so,** because it cannot be taken over, is cut off from the registry, or has yet to look. The others then go on. No fix can close this and keep the promises. Take containers A and B:

| | the whole copy | the old copy |
| --- | --- | --- |
| first | A's host and its log servers are cut off from all but the storage, and the storage is copied | the same |
| next | A is idle | A takes appends until its log has been filled, tiered and truncated, as P3 of the [promises](../../docs/promises.md) requires |
| then | A's host and log servers lose power. B's owner, which has other log servers, starts on the copy | the same |

B's owner sees the same copy, registry and running nodes in both runs, so it puts in both or in neither. If it does not, its log fills and its appends stop, only because another container is away. That breaks P1 and P3.

## Tests

- `moving_the_storage_as_the_runbook_says_loses_nothing`, in `cargo test -p anabranch-cli --test operators storage::`, unchanged.
- `cargo test -p anabranch-host --lib badge`: an old copy, a fresh one, two copies in use at once, a host that hears of no renewal, and a registry that has gone back.
- `cargo test -p anabranch-sim --test containers incomplete_storage`, and `a_copy_that_was_interrupted_after_its_badges_is_found_out_and_can_be_finished` in `operators`: copies that have the current badge.
- In the same module, `nothing_is_put_into_a_copy_that_is_swapped_in_under_a_running_host_and_lacks_only_an_old_object` and `nothing_is_put_into_a_copy_that_lacks_only_another_containers_object` were expected to fail, and pass unchanged.
- Expected to fail: `nothing_is_put_into_a_copy_that_lacks_only_an_old_object_and_is_swapped_in_soon_after_a_slow_listing` and `nothing_is_put_into_a_copy_that_lacks_only_an_object_of_a_container_that_cannot_be_taken_over`. The second has a control, in which the copy is whole and tiering must go on.

## Cost

While objects are being put, the cluster makes about one registry write every 2 s, with a small put, a listing and a deletion in each place. Each host reads that record once. Sixteen generations of badges are kept in each place.
A rolling restart onto a copy is refused once anything has been tiered. The registry's format changed (`Badge`), and so did the badges' names.

After a takeover, a container's tiering waits for one small read for each stream that has objects there, 32 at a time, and so for every file store that holds one of those. It also waits for a listing, for up to ten seconds. Each put waits for up to four reads of one byte, and each round of collection makes a few more. `ContainerReport` has a new field.
A container's puts wait for listings for up to a fiftieth of the time, and a bucket charges for those. Each takeover makes one more registry write (`StorageVerdict`), which every host reads. Its first put waits ten seconds if another container has no working owner.
A host that has heard of a missing object needs the registry to hear that it is back.
If any object is really lost, every container's tiering stops once that is noticed, until an operator acts or retention releases the object. The shared logs fill meanwhile, and then all writers wait.

## What failed on the way

Nothing.

## Attempt to break it

An independent review found four holes, which are fixed.

- A last copy that is interrupted has the current badge, since `badges/` comes first by name. Hosts took it and `node wait` called the cluster whole, which is the runbook's sign to retire the old storage. The check of objects above closes that.
- Three simulated hosts put objects while they were paused for many renewals, cut from the registry and restarted, and while the registry's badge was put back. No host stopped. But on seed 1 a host called the right storage an old copy, and would have paged an operator. A put tried only one other badge, and that can be deleted before the put arrives. It now goes on while it finds a different one.
- Seed 186 then gave the same false alarm. It went away when renewals stopped deleting the other badges of their own generation, of which a host may know one from before the registry was restored.
- On a busy machine, `control_moving_the_storage_of_an_idle_cluster_loses_nothing` failed. Each host renewed the badge up to twice after its last put, so a copy that had every object could become an old one under a host that had taken it. A renewal now follows a put at once or not at all, unless it fails and is tried again. See `a_copy_that_is_made_just_after_the_last_put_stays_good`.

`no_host_takes_the_right_storage_for_an_old_copy_whatever_befalls_the_renewals` is the test of the two false alarms. It passed on 300 seeds before that last change. That hosts refuse a list of file stores which has grown was only read.

A second review tried to make the check of objects stop tiering wrongly, and could not. Objects are numbered without gaps, and collection deletes only below the oldest that is in use, so the newest is never deleted while it is looked for.
In the simulator it cut the power of every host 300 times, on 12 seeds, amid changes of retention, aborts, deletions of streams and collection every half second. No object was called missing, and tiering resumed each time.

A third review only read the checks under a running host, and broke the check after a takeover. An interrupted `cp` leaves part of a file under its name. Once the objects that `status` named had been copied, `node wait` ended,
which is the sign to retire the only whole copy. Now no object is made with a size that is a multiple of 512 bytes, so the listing shows a file that is empty or was cut between two writes, and it counts as missing
(`an_object_that_an_interrupted_copy_has_cut_short_counts_as_missing`). That costs one byte in one object of 512, and a listing after every takeover of a container that has objects. On real processes, `node wait` named such a file, and ended once it had been replaced. No one else has attacked this fix.

A cut within a sector is still missed, and `an_object_that_has_been_cut_short_within_a_sector_counts_as_missing` is expected to fail. The log would have to keep the objects' sizes, or the check read the end of each. Neither has been tried.

A fourth review found that **the verdicts made one case worse, which is open.** Only a container's owner can withdraw its verdict. So if it has reported a missing object and then cannot be taken over,
no container tiers until it can, even once the object is back, and in the end the logs fill. Nothing is lost. `others_go_on_once_a_missing_object_is_back_though_its_container_cannot_be_taken_over` is expected to fail.
No fix was tried. A verdict could name its objects, so that other hosts can look for them. Deleting the stream of a missing object does let the others go on.
That review only read the rule about sizes, and a restored registry's verdicts, and found no fault.
