# Bug 1366: a Python stage that ran inside an `except` made no dead letters

## How it showed

An independent check of the promises caught `UnknownStreamError`, made the stream, and ran its stage again in that handler. A bad event then ended the stage.

## Cause

[Bug 1122's fix](1122-outage-makes-letters-by-other-ways.md) follows an exception's context, which led to the error that was being handled.

## Fix

An exception that was being handled when the block began does not count as context.

## Test

`test_a_stage_that_runs_in_the_handler_of_a_missing_stream_makes_dead_letters`.

## Cost

None.
