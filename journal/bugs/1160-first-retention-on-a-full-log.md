# Bug 1160: a first retention frees nothing once the logs are full

An independent test of the fix for [bug 637](637-full-storage-cannot-be-freed.md) found it, on real processes.

## How it showed

A stream without retention filled storage and the logs, and cuts used up the controller's part of the reserve. A standby alone does that in about seven minutes. A retention could then be set, but no object went, and writers waited.

## Cause

A stream without retention has no cuts that its head could move to. Retention takes them only as the cluster's clock moves, and that stops on a full log.

## Fix

A round on a full log cuts each stream that has a limit of age, events past its head, and no other cut. The measurement goes to containers urgently. The leader dates such a cut by its own clock.

After a long time on a full log, retention ran so seldom that a shorter limit did nothing for many minutes. A lower limit, or a group's deletion, now ends the controller's pauses. The collector follows urgent orders without a pause of its own.

## Tests

`a_first_retention_frees_storage_though_the_reserve_is_used_up` and `a_shorter_retention_frees_storage_at_once_after_a_long_time_on_a_full_log` both failed before.

## Cost, and what is left

- Each urgent call can cost a container two more entries in the reserve.
- A first limit of bytes frees nothing until that many more have been written, since the head moves only to cuts. That is so on any log.
