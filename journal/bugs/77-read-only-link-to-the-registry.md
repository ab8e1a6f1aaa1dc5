# Bug 77: one node that can read the registry and not write to it fills the logs

This bug is open.

## How it showed

In the simulator, every write to the registry by one host, or by the leader, was lost, while its reads were answered. It could not truncate its log, and every writer stalled for good.

## Cause

The fix of [bug 32](32-one-node-without-the-registry.md) judges a node by its reads of the registry.

## Fix

None has been tried. Until there is one, stop the node whose log says that it is `waiting for the registry`, or mend its link. Another then takes its place.

It is not enough to report a write that waits. If the registry takes no one's writes, say because its disk hangs, a log would be taken from an owner that serves, for a successor that cannot claim it.
So a successor would first have to show that it can write, with a record of its own.

## Tests

These are expected to fail:

- `a_host_that_can_read_the_registry_and_not_write_to_it_is_relieved`
- `a_leader_that_can_read_the_registry_and_not_write_to_it_is_replaced`

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

There is no fix to break.
