# Bug 1365: a sink that was given a stage's group moved that stage past unread events

## How it showed

An independent check of the promises found it. A key had two events, and the stage's count stayed at one.

## Cause

A sink reports its database's position to its group, whatever else uses that.

## Fix

A sink refuses a group that has state, when it joins, when its share changes, and before each report.

## Test

`a_sink_does_not_move_a_group_that_has_state`.

## Cost

None. The store does not know what a group without state is for, so a sink can still share that with a stage, as two different stages can.
