# Bug 1160: a first retention frees nothing once the logs are full

An independent test of the fix for [bug 637](637-full-storage-cannot-be-freed.md) found it, on real processes.

## How it showed

A stream without retention filled storage and the logs, and cuts used up the controller's part of the reserve. A standby alone does that in about seven minutes. A retention could then be set, but no object went, and writers waited.

## Cause

A stream without retention has no cuts that its head could move to. Retention takes them only as the cluster's clock moves, and that stops on a full log.

## Test

`a_first_retention_frees_storage_though_the_reserve_is_used_up` is expected to fail.
