# Bug 637: neither deletion nor retention frees full storage

An independent test of the log found it in release 0.2.0, on real processes.

## How it showed

Storage and the logs were full, and readers went on taking cuts. No object then went, though its stream was deleted or its events expired.

## Cause

Every step towards a deletion needed the part of the reserve that cuts had used up. So deletion waited for the log, that for tiering, and tiering for the deletion.

## Fix

| step | now |
| --- | --- |
| The cluster's clock stops on a full log, so nothing aged. | The leader notes when it stopped, and ages events by its own clock, with a new record, `RetainAhead`. No group can commit meanwhile, so this passes no group's position. |
| The controller logs retention. | It may use the administrators' part of the reserve. Without security, so may a change of a stream's settings. |
| A container logs the truncation. | A call that stays unanswered is followed by an urgent one, as for a stream's deletion. |
| The collector makes its state durable. | It may use the whole reserve. |

If storage is out and not full, these steps give the log no room, and could [use up the reserve](23-reserve.md). So each waits twice as long after every turn, until the log has room again. A month then costs about twenty entries.
A stream's deletion and a claim of the storage do not wait.

Deleting without the barrier was ruled out. The collector reads state that is ahead of the log, so a crash could leave references to deleted objects.
An earlier attempt left the clock stopped, and never hurried a truncation that was in the first unanswered call.

## Tests

`a_deletion_frees_storage_though_the_reserve_is_used_up` and `retention_frees_storage_though_the_reserve_is_used_up` were expected to fail, and pass.
`events_that_expire_all_through_an_outage_leave_room_to_recover` and `events_age_while_the_clock_has_stopped_but_the_head_then_passes_no_group` are new.

## Cost

- The new record is written only once the upgrade is finalised.
- After a long time on a full log, expired objects may stay for a few times as long again.
- A new leader does not know for how long the clock had stopped before it.
