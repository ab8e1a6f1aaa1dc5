# Bug 222: an overlapping commit could be called not applied, and then commit

## How it showed

An independent check found it by reading, and then showed it in the simulator. A client with a deadline for writes is off the network when `start_commit` is called. The commit's answer was of the kind *not applied*. The transaction then committed, though the stage had not asked again.

## Cause

The error was true of the first try. But the worker's next call of any kind tries a commit in flight again, and `abort` does not stop that.

## Fix

An error that leaves such a commit open is of the kind *unknown*.

## Test

`a_started_commit_that_will_be_tried_again_is_not_called_not_applied`
