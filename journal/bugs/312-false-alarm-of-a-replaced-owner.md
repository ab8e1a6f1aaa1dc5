# 312: A replaced owner says that objects are missing

It was a false alarm, and lost nothing. Seed 71002527 of the `restore` storm found it, after the servers' code was frozen for the release.

A host was paused, and its container moved. The new owner deleted an object that was no longer needed. When the first host woke, the log servers had restarted, so it could not learn that it had been fenced.
It missed the object, logged an error, and counted `objects_missing`. If that goes on for two minutes, `AnabranchObjectsMissing` pages someone.

`check_objects` expected this, and wrote to the log before it looked again, since a replaced owner's write is refused. But it then went on whatever came of the write.

## Fix

The puts still stop at once, and the controller is told. The error and the count wait until a write that was made after the look is durable. It must come after it, since the new owner may delete the object at any time before.
A full log takes no write, and missing objects may be why it is full. So its owner raises the alarm without one.

The cost is that an owner without a quorum raises no such alarm, though `status` names the object.

## Test

`a_replaced_owner_that_is_cut_off_raises_no_alarm_over_what_its_successor_deletes` was expected to fail, and passes.
