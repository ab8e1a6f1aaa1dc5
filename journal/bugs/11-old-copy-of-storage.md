# Bug 11: moving the storage as the runbook says loses what was tiered after the copy

[Damage is now looked for](../looking-for-damage.md). An old object that a replica lacks cannot be noticed before the next look, which is under "Not promised".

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
A put also waits for a listing of all the container's objects, unless there are over a hundred and listings would then take more than a fiftieth of the time.
Reads and the collector's listing, which comes every ten minutes, can miss an object too. Whichever finds one missing stops the puts, and starts the full check.

The containers share the storage, so each owner writes the outcome of its check to the registry, and every host follows those records (`verdicts.rs`). While any container lacks an object, none puts anything.
A new owner's first put waits until every other container's present owner has given its verdict, for ten seconds at most.

**Any host can check any container.** Each owner keeps a *manifest* in the registry, which has the numbers of its objects (`container/manifest.rs`). The log counts on an object only once the manifest has it, and it is deleted only once the manifest no longer does.
If a container's present owner has not said for 5 s that all is well, every host looks for that container's objects itself, and goes by what it finds. So a container without an owner stops the others if it lacks an object, and only for so long.

**A swap is noticed before any put.** A directory and a file store say which *volume* has the badge, by the inode and the time of birth of its folder. A put or a listing names the volume, and is refused on any other, through the same open folder.
A host that follows the badge to another volume puts nothing, and renews no badge, until it has found every manifest's objects there (`badge/volumes.rs`). A snapshot of a whole file system may keep its identity, but it is from one moment, so it lacks the latest objects if any.

**A put that lands in the original** just as a copy is swapped in is in no manifest yet, so another host could find the copy whole and put there. Each place then lacked an object that counted.
A host now waits 4 s before it checks a copy. An object that the manifest lists later than that after its put began counts only if a read then finds it. Otherwise its events stay in the log.

**In S3,** a small marker beside the badges is put once, and the time of that is the volume. It is compared before and after each put and listing, so a put that has reached another bucket does not count (`storage/bucket.rs`).

**Sizes.** An object begins with its size, and that of all which its maker had put for the stream before it. So two small reads show whether a listing adds up, and a binary search finds any object that has been cut short (`container/sizes.rs`).

## What remains

No test of this bug is expected to fail any more.

A replica of a bucket that keeps its objects' times has the original's volume, as a snapshot of a whole file system does. If it takes the original's name under a running host, and lacks only an old object of a container that has over a hundred,
that shows at the next listing. Hosts can tell it by nothing from the original in which someone has deleted that object, and to notice that before each put would take [a listing each time](#what-failed-on-the-way).
`status` then names the object, which is lost only if an operator has discarded the original.

## Tests

- `moving_the_storage_as_the_runbook_says_loses_nothing`, in `cargo test -p anabranch-cli --test cli operators::storage::`, unchanged.
- `cargo test -p anabranch-host --lib badge`: an old copy, a fresh one, two copies in use at once, a host that hears of no renewal, and a registry that has gone back.
- `cargo test -p anabranch-sim --test sim incomplete_storage`, and `a_copy_that_was_interrupted_after_its_badges_is_found_out_and_can_be_finished` in `operators`: copies that have the current badge.
- In the same module, `nothing_is_put_into_a_copy_that_is_swapped_in_under_a_running_host_and_lacks_only_an_old_object` and `nothing_is_put_into_a_copy_that_lacks_only_another_containers_object` were expected to fail, and pass unchanged.
- So do `nothing_is_put_into_a_copy_that_lacks_only_an_object_of_a_container_that_cannot_be_taken_over`, `others_go_on_once_a_missing_object_is_back_though_its_container_cannot_be_taken_over` and `an_object_that_has_been_cut_short_within_a_sector_counts_as_missing`.
- So does `nothing_is_put_into_a_copy_that_lacks_only_an_old_object_and_is_swapped_in_soon_after_a_slow_listing`, but only because its container has few objects: it deletes one in place, so the volume stays the same.
  `nothing_is_put_into_a_copy_that_lacks_one_of_many_objects_whenever_it_is_swapped_in` has real swaps and many objects. `a_witness_in_a_copy_of_the_folder_does_not_count_once_a_volume_is_kept_to`, in `conformance`, has real folders.
- `nothing_is_put_into_a_copy_that_lacks_only_what_a_container_tiered_without_the_registry_before_it_was_lost` fails unless an object waits for the manifest.
- `nothing_is_put_into_a_copy_that_lacks_an_object_which_is_just_about_to_be_listed` and `an_object_that_is_listed_long_after_a_copy_without_it_was_swapped_in_does_not_count` have a put that lands in the original.
- `cargo test -p anabranch-storage --lib copy_of_a_bucket` has the marker, on a bucket in memory.

## Cost

While objects are being put, the cluster makes about one registry write every 2 s, with a small put, a listing and a deletion in each place. Each host reads that record once. Sixteen generations of badges are kept in each place.
A rolling restart onto a copy is refused once anything has been tiered. The registry's format changed (`Badge`), and so did the badges' names.

After a takeover, a container's tiering waits for one small read for each stream that has objects there, 32 at a time, and so for every file store that holds one of those. It also waits for a listing, for up to ten seconds. Each put waits for up to four reads of one byte, and each round of collection makes a few more. `ContainerReport` has a new field.
A container's puts wait for listings for up to a fiftieth of the time, and a bucket charges for those. Each takeover makes one more registry write (`StorageVerdict`), which every host reads. Its first put waits ten seconds if another container has no working owner.
**Each object waits for a write to the registry** before it counts, and so does a transaction's append that bypasses the log. A container makes at most ten such writes a second, and fewer if it has over 200 streams or the cluster is large. Their effect on speed has not been measured.
Without the registry a container goes on putting objects, but its backlog does not shrink, a pulled event that is too large for the log waits, and nothing is deleted. Its log could not be truncated then before, either.
While a container is in doubt, every host lists its objects, at most every 5 s.
A check reads two headers for each stream and each owner that has made objects for it. Each probe of a directory or a file store has one more call. After a swap, puts wait for the registry and for a listing of every container. A file system whose inode numbers change makes that happen needlessly.
Objects have a header of 24 bytes, the registry has a new record (`ObjectManifest`), and the file store's protocol changed.
After a swap, puts wait 4 s more. An object that is slow to be put or listed costs one more read, and waits if the storage is then out. In S3, each put and listing has two more small requests, one of them after it, and each probe has two.
A host that has heard of a missing object needs the registry to hear that it is back.
If any object is really lost, every container's tiering stops once that is noticed, until an operator acts or retention releases the object. The shared logs fill meanwhile, and then all writers wait.

## What failed on the way

A listing before and after every put made tiering slow without limit as objects accumulate, so it was not kept.

This file once argued that the others cannot know what a container without an owner lacks, since it may have tiered and truncated its log while cut off from the registry. That was wrong, because a truncation needs the registry.
At first the manifest was written up to 2 s after an object counted, which left that case open.

With volumes, a renewal of the badge could at first follow the host into an unfinished copy, which made the whole storage an old one. The test with many swaps found that.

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

That missed a cut within a sector, which the headers now show.

A fourth review found that the verdicts had made one case worse. Only a container's owner could withdraw its verdict, so if it had reported a missing object and could not be taken over, no container tiered even once the object was back. The manifests mend that.
That review only read the rule about sizes, and a restored registry's verdicts, and found no fault.

A fifth review ran the manifests under [power cuts and pauses of the registry](104-open-detour-keeps-objects.md#attempt-to-break-it), and only read the volumes and the headers. It found no way to delete an object that is in use.

- **The manifests caused [bug 113](113-index-fills-without-the-registry.md),** which has since been fixed.
- By arithmetic, a container with 200 busy streams can write 70 MB of manifests an hour, which etcd keeps until it compacts. Thirty such containers would fill its default quota of 2 GB. That was [bug 115](115-manifests-fill-the-registry.md), which is fixed.
- A manifest does not name an object's maker. So a replaced owner's leftover of the same number would pass for it, until that is collected.

A sixth review found that the checks left out [the objects behind a partly truncated page](120-objects-behind-a-cut-page.md), and that [a half-written file passed for its object](124-half-written-file-passes.md). Both are fixed.
It ran the headers and the manifests on S3 that failed and gave bad reads, and no object was wrongly called missing. It only read the volumes.

A later review only read the wait of 4 s and the marker in S3. Its runs for [bug 74](74-copy-of-a-running-cluster.md#attempt-to-break-it) had slow puts, but no swap.
It noted two things, and ran neither. A host that *starts* on a copy within those 4 s does not wait. And an object that is found missing when it is listed late is not put again, so tiering waits until it is copied over or its owner restarts.
A first attempt to simulate the former showed nothing, since the host put no object even without a restart. Both are among the known issues.
