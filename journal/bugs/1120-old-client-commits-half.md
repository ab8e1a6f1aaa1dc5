# Bug 1120: an old client's commit by id landed half a transaction

## How it showed

A review of the fix of [450](450-commit-by-id-lands-half.md) suspected it. The `txn commit` of release 0.2.0, without a count, committed a lone debit on a new cluster.

## Cause

Only the new client refused a commit that expects nothing.

## Fix

The controller refuses it too, once the upgrade is finalised. A repeat is still answered. The client keeps its check, for the time before that.

## Test

`the_controller_refuses_a_first_commit_by_id_that_expects_nothing`.

## Cost

Old clients must give `--writes` or `participants`, as their manual's examples do. Release 0.3.0 left them as they were until its upgrade was finalised. Since [0.4.0](../upgrade-with-a-stop.md) the controller always checks.
