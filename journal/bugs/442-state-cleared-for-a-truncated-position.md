# Bug 442: state was cleared for a position that retention had passed

## How it showed

An independent test of suspected losses reset a group to an old cut with `--clear-state`. The dry run and the reset both succeeded. The stage then failed as truncated, and its state could not be made again.

## Cause

A reset checked that its position was in the stream, and not that the events were still there.

## Fix

A reset to a position before the head is refused as truncated. The head counts, and not the truncation, which follows it within seconds. A new group's start is left as it was: it deletes nothing, its worker is told that it is truncated, and a sink may have later positions in its rows.

## Tests

`client/tests/cluster/in_use.rs`: `state_is_not_cleared_for_a_position_that_retention_has_passed`.

## Cost

A reset to the head is refused if the head moves during the command, and must then be run again.
