# Bug 1304: no controller takes over after two of six log servers are lost

**Open, and the cause is not known.** The simulator found it at seed 231 of `redelivery`, in a build that was never released. That seed passes today, probably only because its draws have shifted, so no test fails.

The cluster had six log servers in three zones, and five copies. Both servers of one zone stayed away after a storm with power cuts, replaced disks and drains. The scenario's operator declares such servers lost again and again.
For the remaining 165 s, no controller finished a takeover. They displaced each other, and often said that they waited for proof of where the log ends from one or both of those servers. The run got no final read.

Two things to look at: whether `declared_before_a_start` keeps doubting the repeated declarations, and whether a drained server was needed for the new ledger.
