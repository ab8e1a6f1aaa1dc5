# Bug 1181: a Python transaction committed though the program had not been told what became of a write

## How it showed

An independent check of the promises found two forms, with asyncio. A `wait_for` around a write was cancelled before it started, the program wrote again, and both were committed.
A write that was too large raised its error only after the commit had stored the debit without it.

Two more were found while fixing those. An error could lie unseen in a task that had ended before the commit. And by reading, a signal handler's call could finish the write that it had interrupted, and the handler then raise an exception from that write.

## Cause

The fixes of bugs 485 and 489 counted failures, so each way of failing had to be noticed.

## Fix

A write is in doubt from when it is called. A commit needs each to be known as taken, or as left out. It is left out only if it had no effect, and was cancelled or raised its error in the task that called it.
A stage's write, too, is finished only once its caller has the result.

Aborting after every failed write would be simpler. It was rejected, since programs catch a refusal or a timeout and go on.

## Tests

`test_a_write_whose_wrapper_is_cancelled_before_awaiting_it_aborts_its_transaction`, `test_a_write_that_fails_in_another_task_than_its_callers_aborts_its_transaction`,
and `test_a_commit_follows_wrapped_writes_and_failures_that_tasks_have_caught` as their control.

## Cost

A program that catches a refusal around `gather`, or around Python 3.11's `wait_for`, now has its transaction aborted. The changelog has the step.
A cancellation counted as the program's own decision, even if a timeout in a task made it. That was [bug 1361](1361-failure-lies-in-a-task.md).
