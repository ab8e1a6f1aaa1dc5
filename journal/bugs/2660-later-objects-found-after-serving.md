# Bug 2660: a log that had gone back served before the storage was asked

This bug is **fixed**. An independent test found it.

All log servers went back to snapshots from a time without etcd, when no marks are made. A read succeeded without 30 of 70 events, though the storage had an object of them. The host found that only seconds later.

The listing ran beside serving, and a container that knew of no object made none at first. A takeover that has had to believe a quorum of restarted servers now lists before it serves or logs anything.
After a power cut that costs one listing for each container, or 10 s if the storage is away. Other takeovers do not ask the storage. See [One history](../one-history.md).

The tests are `an_object_of_later_events_stops_a_log_that_has_gone_back_before_it_serves` and `a_takeover_waits_for_the_storage_only_after_most_servers_have_restarted_and_then_not_for_ever`.
