# Bug 104: an open detour keeps the objects of later detours

This is fixed. It cost storage, and harmed no event.

## How it showed

It was [suspected from reading](../suspected-host.md). In the simulator, eleven transactions each wrote a detour to one container, which put each into an object of its own. All but the first were aborted.
Ten minutes later all eleven objects were still there. With the first aborted too, none was. That breaks O11 of [the promises](../../docs/reference/promises.md).

## Cause

A container puts all its detours, of whatever stream or client, into one series of objects, and deleted only a prefix of a series. So all that followed the oldest open detour stayed until its transaction ended.
Neither retention nor deleting their streams freed them.

## Fix

The collector deletes any object of that series to which no detour refers (`container/collect.rs`). It and the checks for [missing objects](11-old-copy-of-storage.md) now go by sets of numbers (`object_set.rs`), so a gap is not taken for a loss.

## Tests

`the_objects_of_aborted_detours_are_deleted_though_an_older_detour_stays_open`, in `pipeline`, was expected to fail, and passes unchanged. `the_objects_of_aborted_detours_are_deleted` is its control.

## Cost

Each round of collection goes through every tiered extent of the open detours, and not only the first of each.

## Attempt to break it

An independent review found no fault. In `the_objects_of_open_detours_are_kept_while_those_around_them_are_deleted`, detours share objects and end in any order, while hosts lose power and the registry pauses.
On 40 seeds every committed event was read, and no object was called missing.
