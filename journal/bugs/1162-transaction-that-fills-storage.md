# Bug 1162: a transaction that fills storage can neither time out nor be aborted

An independent test of the fix for [bug 637](637-full-storage-cannot-be-freed.md) found it, on real processes.

## How it showed

One transaction with a timeout of 45 s filled storage and the logs, and cuts used up the controller's part of the reserve. Its objects stayed, and all writers waited. The cluster had no security, and `txn abort`, `group delete` and `group reset` got no answer.

## Cause

The timeout goes by the cluster's clock, which stops on a full log. Without security, only deleting or configuring a stream may use the administrators' part of the reserve.

## Test

`an_abort_frees_storage_though_the_reserve_is_used_up` is expected to fail.
