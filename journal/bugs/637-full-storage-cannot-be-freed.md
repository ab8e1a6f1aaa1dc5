# Bug 637: neither deletion nor retention frees full storage

It is open. An independent test of the log found it in release 0.2.0, on real processes.

## How it showed

Storage and the logs were full, and readers went on taking cuts. No object then went, though its stream was deleted or its events expired.

## Cause, by reading

`host/src/container/tiering/gc.rs` logs a barrier before it deletes, in a layer of the reserve that cuts have used up. So deletion waits for the log, that for tiering, and tiering for the deletion.

## Test

`a_deletion_frees_storage_though_the_reserve_is_used_up` and `retention_frees_storage_though_the_reserve_is_used_up`, in `sim/tests/pipeline/slow_storage.rs`, are expected to fail.
