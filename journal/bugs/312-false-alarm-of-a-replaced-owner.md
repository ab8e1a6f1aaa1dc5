# 312: A replaced owner says that objects are missing

**Open.** It is a false alarm, and loses nothing. Seed 71002527 of the `restore` storm found it, after the servers' code was frozen for the release.

A host was paused, and its container moved. The new owner deleted an object that was no longer needed. When the first host woke, the log servers had restarted, so it could not learn that it had been fenced.
It missed the object, logged an error, and counted `objects_missing`. If that goes on for two minutes, `AnabranchObjectsMissing` pages someone.

`check_objects` expects this, and writes to the log before it looks again, since a replaced owner's write is refused. But it waits only for `rpc_timeout`, and then goes on whatever came of the write.

The test is `a_replaced_owner_that_is_cut_off_raises_no_alarm_over_what_its_successor_deletes`.

## The fix to try

Keep the puts stopped, but report nothing until a write that was made after the look is durable. The write must come after it, since the new owner may delete the object at any time before.
