# Bug 1700: a reset printed a stale position, so its undo counted events twice

## How it showed

An independent check stopped a worker, and retried `group reset --keep-state` until it succeeded. In 12 rounds of 20 the printed position was from before the worker's last commit. After the undo, balances summed to 4,000 where 2,000 had been paid.

## Cause

The command and HTTP each described the group by an earlier call.

## Fix

The client takes the old position from the controller's report of that very request. If the controller no longer has the report, the position is given as not known.

## Test

`a_reset_that_races_a_workers_last_commit_says_where_that_left_the_group`
