# Bug 1421: one object whose reads hang makes other streams unreadable

An independent test of lasting faults found it, on real processes.

## How it showed

One reader of the object was restarted every 15 s. After five minutes, a read of a sound stream in the same container hung too.

## Cause

The cache drops an empty block by its age, so each new reader began another fetch. Each kept one of the container's 32 turns for good.

## Fix

An object has at most eight requests at once. Each counts until the storage has answered, even if its caller has left.
A read that has waited 5 s for one object gives up its place among the reads from storage, and goes on waiting. A fetch ahead that has got no turn by then is dropped.

A timeout on the request would have freed the turn but not the storage's thread, and would have failed every read over a slow link.

## Test

`another_stream_is_read_from_storage_though_many_readers_have_met_an_object_that_hangs`

## Cost, and what is left

- A whole object of 16 MiB takes two rounds of requests, where it took one. That was not measured.
- Four such objects still take all the turns of their container, or of a file store. `status` names no problem while a read hangs. `another_stream_is_read_from_storage_though_four_objects_hang` is expected to fail.
