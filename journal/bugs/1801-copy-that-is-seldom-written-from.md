# Bug 1801: a stage that works on a copy, and writes seldom, commits past unhandled events

## How it showed

A stage sorts its batch, and writes an alert for each large payment, with `suppress(ValueError)` around that loop. Given the payments `1`, `ten` and `99000`, it commits past all three, and writes no alert.
Release 0.3.0 stopped this stage, and also those that have only outside effects and use `list`, `sorted`, `tee`, `groupby`, `product` or chunks.

## Cause

[A batch is done once a loop over it has ended](../only-the-programs-calls.md#what-the-rules-miss), and `sorted` is such a loop. Only a later write shows that the work was still to come, and the exception skips that write.

## What is left

It is open. The first write that is not skipped stops the stage, so one that writes in most batches cannot seem to work. `explicit_finish` stops every form.
The only known cure is to require `finish` of every stage, which would break every program.
