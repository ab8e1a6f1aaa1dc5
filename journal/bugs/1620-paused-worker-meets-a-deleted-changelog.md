# Bug 1620: a paused worker stopped after its group's state was cleared

## How it showed

A worker was paused past its timeout, and its group was reset with `--clear-state`. When it woke, it ended with "stream 6 does not exist", where it should have rejoined.

## Cause

The reset deletes the changelog. A restore of state, or a commit's write of changes, could meet that before the worker heard that it had lost its place.

## Fix

When either is refused, the worker asks whether it is still a member. If it is not, the refusal counts as its dismissal, so the commit is an abort, and the worker rejoins with no state. The question is asked by the background task that met the refusal, so a cancelled step cannot lose the error. It costs one call, and only after a refusal.

## Tests

`a_worker_that_was_paused_while_its_groups_state_was_cleared_rejoins` pauses the worker at each of its steps in turn, from its restore to its commit.
It fails without the restore's part of the fix. The commit's part comes from reading, and no test needs it.
