# Bug 1393: no backup could be taken after a loss was accepted

It had been a known issue since [losses could be accepted](../accepting-losses.md).

## How it showed

One object of a stream was lost, and the operator accepted that. Every backup of the whole cluster then failed until retention had passed the object, which without a retention is for ever.
So did a new run at a location that had the lost events already, if they were the last that it had of a segment.

## Cause

Only subscriptions knew of accepted losses. A backup copied every byte, and compared its last bytes with the cluster's.

## Fix

The catalog has the losses. A backup ends its reads at their edges, and still tries each. If that finds damage, it puts an extent without bytes in the segment's index. A restored container reads that as damage, so its readers pass it by the usual rule.

Filling the gap with zeros or markers was rejected. A saved position can lie inside it, and a reader of some keys would step through the filler out of line with the events after it.
The extent has an impossible place in its object, since the layout of index pages is frozen. Release 0.2.0 never meets one, since a loss can be accepted only once an upgrade is finalised.

## Tests

`sim/tests/restores/accepted_losses.rs`. Two of its three tests failed before. The third requires that other damage still fails a backup.

## Cost

Where a location's last bytes of a segment lie in an accepted loss, that segment cannot show a start from old disks.
