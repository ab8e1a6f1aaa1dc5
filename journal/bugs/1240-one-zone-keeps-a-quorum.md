# Bug 1240: one zone goes on acknowledging alone after a third has joined

An independent test of the ledger found it, on real processes. It was a gap in the fix of bug 540.

## How it showed

Zone c's first log server joined while zone b's was down. Fifteen seconds later, new events still went only to zone a's three servers.

## Cause

The limit on a zone's copies was applied to a new ledger's members, but not to those of the open one. So three members in one zone seemed better than two in two.

## Fix

The open ledger's members are counted by `FailureDomains` too. If there are no servers to roll to, because the third zone is named but does not answer, the members beyond a zone's limit are given up.

## Test

`one_zone_stops_acknowledging_alone_once_a_third_is_named`, and the mutants `open-ledger-counts-a-crowded-zone` and `crowded-zone-goes-on-alone`.

## Cost

If a third zone joins while only one answers, writes wait until a second does.
