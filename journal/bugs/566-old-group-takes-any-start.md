# 566: A group from release 0.1.0 takes any start

**Partly fixed.** An independent test of suspected bugs found it.

## How it showed

A group that 0.1.0 had made at the head accepted `start="tail"`, with only a warning, and processed 100 earlier events.

## Cause

That release did not record where a group was asked to start.

## Fix

A group that is still at its stream's very beginning counts as having started at the head, and refuses any other start.

Once it has moved, nothing tells its own start from another. To refuse all would stop every program that has given the same start since 0.1.0, which the manual allows. Such a group goes on from its last commit, with the warning, and loses and repeats nothing.

## Tests

`group_that_recorded_no_start_has_none_until_it_is_reset`. `group_that_recorded_no_start_refuses_another_after_it_has_moved` is expected to fail.

## Cost

A group that 0.1.0 made at the tail of an empty stream, and that has never committed, refuses its own start.
