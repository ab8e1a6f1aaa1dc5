# Bug 101: after a change of leader, a deletion on a full log was never carried out

## How it showed

In the simulator, in a secure cluster whose storage had stopped and whose logs were full, the controllers were restarted. An administrator's deletion of a stream then had no answer in ten minutes, and freed nothing.
That breaks X17 of [the promises](../../docs/reference/promises.md). An independent review of [bug 76](76-drain-on-a-full-log.md) found it.

## Cause

Since [bug 68](68-accepted-stale-registry.md), a new leader sends a container no order of its own until the container has answered once. The answer waits for an entry in the container's log, which is full.
The order to delete would have been given the reserve, but was never sent.

## Fix

If an order that frees room is being withheld, the leader asks the container once more, and that answer may use the reserve. Other first answers still may not, or every takeover would use some of it up.

## Tests

`an_administrator_can_delete_a_stream_on_a_full_log_after_the_leader_has_changed`, in `control`. Twelve deletions in a row, each after more restarts of hosts and controllers, all failed before and all succeeded afterwards, with budgets of 8 and 32 MB.

## Cost

The call `Obey` and the controller's snapshot each have one more field.

An administrator's share of the reserve can still run out. With no change of leader, a fourth deletion had no answer in two minutes after 80 restarts of hosts with a budget of 2 MB, and a twelfth after 360 with 8 MB.
Those streams were empty, so deleting them freed nothing. That is [bug 103](103-many-deletions-on-a-full-log.md).

## What failed on the way

Nothing.

## Attempt to break it

An independent review only read the fix, and found no fault.

A second ran 24 seeds with restarts of controllers and hosts before and during the deletion, and found none either. But it found the same stall with no change of leader, in 3 of 44 runs in which ten streams were being cut as the logs filled.
Six calls with other orders were waiting for room, and no more may be out at once, so the deletion was never sent. A deletion that has not been sent now gets an urgent call beyond that limit, once for each answer that brings progress.
By reading, that also covers one that lies beyond a full batch. `a_stream_can_be_deleted_on_a_full_log_behind_other_orders_that_wait_for_room` fails without it, and all 44 runs pass with it. No one else has attacked this repair.

A third review only read that repair, and found no way to leave a deletion without an urgent call.
