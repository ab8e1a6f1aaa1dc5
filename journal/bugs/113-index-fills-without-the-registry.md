# Bug 113: without the registry, appends stop when the index is full, though the log has room

**Open.** The manifests of [bug 11](11-old-copy-of-storage.md) caused it. It breaks P3 of [the promises](../../docs/promises.md), and loses nothing.

## How it showed

An independent review stopped the registry in the simulator. One writer went on sending 256 tiny events at a time to 128 segments, on a host with 100 MB of memory and log servers with 256 MB.
Appends stopped in the 1,687th of 2,500 rounds. With the registry, all were saved. So they were without it, once tiering was changed not to wait for the manifest.

## Cause

A container's index has an extent for each append that is only in the log, and has room for one for each 512 bytes of the host's memory, up to two million. The throttle stops writers when that is full.
Tiering used to empty it without the registry. Now an object counts only once the manifest in the registry lists it.

## Fix

None was kept. The manifests stay, since the case of bug 11 that they close is worse: it divides the only copy of events between two places.

## What failed on the way

An object was made to count at once while the index is over half full. The test of this bug then passed. But another container put objects into a copy of the storage that lacked those, since no manifest named them.
`nothing_is_put_into_a_copy_that_lacks_only_what_a_crowded_container_tiered_without_the_registry`, in `containers`, shows that, and has been kept.

Three other ways were only thought through.

- A smaller extent, or a higher limit, only moves the point at which appends stop.
- The owner could use an unlisted object in memory, and log its record later. Its state would then differ from a replay of its log, and it could take no snapshot meanwhile.
- The index of what is in the log could be paged out to the log itself, as the index of objects is to objects. That would fix it, and needs neither the registry nor storage.
  It changes the container's log, and how reads, merges and tiering find an extent. There was no time for that.

## Tests

In `pipeline`, `many_small_appends_go_on_without_the_registry_while_the_log_has_room` is expected to fail. `many_small_appends_go_on_though_they_are_more_than_the_index_holds` is its control.
