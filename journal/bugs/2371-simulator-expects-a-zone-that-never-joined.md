# Bug 2371: the simulator's auditor expected a zone that had never joined

It was the test's, and is fixed. Seed 840003035 of `init` showed it at 1e2d5d67: "one zone has a quorum of the open ledger".

## Cause

The third zone's only log server lost power for good 21 ms after the start, before `anabranch init` had run. The cluster therefore knew two zones, in which a log rightly keeps three copies.
The auditor took the number of zones from the simulated shape.

## Fix

It counts the zones of the servers that survive or have registered.
