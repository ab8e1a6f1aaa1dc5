# Bug 113: without the registry, appends stop when the index is full, though the log has room

**Open.** The manifests of [bug 11](11-old-copy-of-storage.md) caused it. It breaks P3 of [the promises](../../docs/promises.md), and loses nothing.

## How it showed

An independent review stopped the registry in the simulator. One writer went on sending 256 tiny events at a time to 128 segments, on a host with 100 MB of memory and log servers with 256 MB.
Appends stopped in the 1,687th of 2,500 rounds. With the registry, all were saved. So they were without it, once tiering was changed not to wait for the manifest.

## Cause

A container's index has an extent for each append that is only in the log, and has room for one for each 512 bytes of the host's memory, up to two million. The throttle stops writers when that is full.
Tiering used to empty it without the registry. Now an object counts only once the manifest in the registry lists it.

## Fix

None was made. An object could count at once while the index is crowded, but that would bring back a case of bug 11, which is worse: no other host would know that a copy of the storage lacks it.
A fix needs an index that can refer to an unlisted object and still fall back on the log.

## Tests

In `pipeline`, `many_small_appends_go_on_without_the_registry_while_the_log_has_room` is expected to fail. `many_small_appends_go_on_though_they_are_more_than_the_index_holds` is its control.
