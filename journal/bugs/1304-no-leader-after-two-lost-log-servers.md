# Bug 1304: no controller takes over after two of six log servers are lost

This bug is **fixed**. The simulator found it at seed 231 of `redelivery`, in a build that was never released. That seed passes today, probably only because its draws have shifted, so no test fails.

The cluster had six log servers in three zones, and five copies. Both servers of one zone stayed away after a storm with power cuts, replaced disks and drains. The scenario's operator declares such servers lost again and again.
For the remaining 165 s, no controller finished a takeover. They displaced each other, and often said that they waited for proof of where the log ends from one or both of those servers. The run got no final read.

## Cause and fix

Seed 101 of `redelivery` showed the same with [keepers](../keepers.md). A declaration counts only if it is later than the other servers' starts, and a start was dated by the server's record. A drain or an undrain writes that too.
The scenario undrains servers every few seconds, so two declarations never stood together. A start is now dated by the server's history of marks, which only a start writes. That the first sighting had this cause is inferred. Only that seed tests it.
