# Bug 1162: a transaction that fills storage can neither time out nor be aborted

An independent test of the fix for [bug 637](637-full-storage-cannot-be-freed.md) found it, on real processes.

## How it showed

One transaction with a timeout of 45 s filled storage and the logs, and cuts used up the controller's part of the reserve. Its objects stayed, and all writers waited. The cluster had no security, and `txn abort`, `group delete` and `group reset` got no answer.

## Cause

The timeout goes by the cluster's clock, which stops on a full log. Without security, only deleting or configuring a stream may use the administrators' part of the reserve.

An abort would not have been enough, since the sweep that drops its events also went by the stopped clock, and then waited for room in each container.

## Fix

On a full log the leader counts the time itself, aborts what has timed out, and sweeps. Sweeps go to containers urgently. Both steps run ever more seldom, as retention does.
A transaction is spared if it has asked to commit or to be renewed, since the delay is then the store's own.

Without security, aborts and deletions of groups may use some of the administrators' part of the reserve. If they had all of it, workers' aborts could leave no room to delete a stream.

## Tests

`an_abort_frees_storage_though_the_reserve_is_used_up`, `a_timeout_frees_storage_though_the_reserve_is_used_up` and `a_group_can_be_deleted_though_the_reserve_is_used_up` failed before.
`a_transaction_whose_commit_waits_for_room_does_not_time_out` and `aborts_on_a_full_log_leave_room_to_delete_a_stream` guard what held already.

## Cost, and what is left

- An open transaction can now time out all through an outage of storage. Before, it could only until the controller's log was full.
- A reset of a group still waits for room, and a dead member does not time out, so its group cannot be deleted.
- After aborts at many different times on one full log, the next one's sweep waits for its turn.
