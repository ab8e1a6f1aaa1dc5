# Bug 104: an open detour keeps the objects of later detours

This is **open**. It costs storage, and harms no event.

## How it showed

It was [suspected from reading](../suspected-host.md). In the simulator, eleven transactions each wrote a detour to one container, which put each into an object of its own. All but the first were aborted.
Ten minutes later all eleven objects were still there. With the first aborted too, none was. That breaks O11 of [the promises](../../docs/promises.md).

## Cause

A container puts all its detours, of whatever stream or client, into one series of objects, and deletes only a prefix of a series (`state/shelf.rs`). So all that follow the oldest open detour stay until its transaction ends.
Neither retention nor deleting their streams frees them.

## Fix

None has been tried, since it is not small. The collector could delete any object of that series to which no detour refers. But the checks for [missing objects](11-old-copy-of-storage.md) take every number from the oldest
in use to exist, and a gap would stop tiering in the whole cluster. They would all have to go by a set of numbers instead of a range.

## Tests

`the_objects_of_aborted_detours_are_deleted_though_an_older_detour_stays_open`, in `pipeline`, is expected to fail. `the_objects_of_aborted_detours_are_deleted` is its control.

## Cost

None.

## Attempt to break it

There is no fix to attack.
