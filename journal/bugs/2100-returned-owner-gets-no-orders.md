# Bug 2100: on a full log, an owner that had been down got no orders

This bug is **fixed**. Two tests of `reserve.rs`, `a_deletion_makes_room_though…`, showed it once a deletion arrived a few seconds later.

## Cause

A host was declared down, and kept its container since no other host could take that. When it came back, no container needed a move, so the full log held back the record that it was up.
Orders go only by durable routes, so the deletion that would have made room never reached it.

## Fix

The return of a host that still has a container may use the reserve, as a release of orders does.
