# Bug 1182: a Python transaction stayed open if its block was cancelled in the closing commit

## How it showed

An independent check of the promises found it. A `TaskGroup` cancelled `async with txn` as it ended, and others would have waited for its timeout.

## Cause

Only an exception from the block's body led to an abort.

## Fix

A cancellation or Ctrl-C in the closing commit or hand-in aborts too, unless it is too late.

## Test

`test_a_block_that_is_cancelled_in_its_closing_commit_aborts`.

## Cost

In an outage, such a cancellation waits as long for the abort as any other exception does.
