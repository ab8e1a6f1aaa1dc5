# Bug 1367: Python's `stop()` reached only the latest loop over a stage

## How it showed

An independent review suspected it. Of two tasks that looped over one stage, one never ended.

## Cause

A stage remembered one worker, and so did a sink.

## Fix

Each keeps all its running workers, and stops them all.

## Test

`test_stop_ends_every_loop_over_a_stage`.

## Cost

None.
