# Bug 230: a group that was only seconds behind missed events of a compacted stream

## How it showed

An independent check found it by reading, and then showed it in the simulator with the default settings. A key was written three times, and the group's worker came back 25 s later. It got only the third event, though a group that is less than 30 s behind is promised every one.

## Cause

Only the truncation waited for groups. That served a worker whose subscription was already running. But the controller gives a group's position as a place in the base from the moment that a pass ends. So any worker that asked for its position, as after a restart, went on in the base.

## Fix

A pass's parts are given out only once every group has committed past its cut, or the cut is 30 s old. The truncation's wait counts from the same moment, so a stopped group delays each pass by 30 s, as it did.

Giving the group a place in the segment until the truncation was rejected. A spot that was committed in a base need not be the start of an event, and the controller cannot tell the two kinds apart.

## Test

`a_group_that_is_a_little_behind_misses_no_event_when_its_worker_is_restarted`
