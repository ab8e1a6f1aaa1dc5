# Bug 1361: a Python transaction committed without a write whose failure lay unseen in a task

## How it showed

The fix of [1181](1181-commit-with-a-write-in-doubt.md) left it. A background task wrote a credit under a timeout, which passed. The program committed without awaiting that task, and only the debit was stored.
A refusal did the same, if the task itself had called `write`.

## Cause

A write counted as knowingly left out once its own task had been told, though the exception might only end that task.

## Fix

[A write that fails or is cancelled dooms its transaction](../only-the-programs-calls.md), whoever has seen the error. Both tests that were expected to fail now pass.
The rest of this file is about the first fix, which that has replaced.

## The first fix

When a write fails or is cancelled, the transaction lists the loop's tasks. It aborts if one of them ends by that failure, and nothing had taken its exception when `commit` or `hand_in` was called.

At first a cancellation, too, was looked for among the exception's causes. That failed for nested timeouts on Python 3.10 and 3.11, which do not chain it. So after a cancellation, any such task's exception counts.

## Tests

`test_a_transaction_goes_on_without_a_tasks_write_only_if_the_tasks_exception_was_taken`, and `test_a_task_that_fails_for_another_reason_aborts_no_transaction` as its control. They were run on each Python from 3.10 to 3.15.

## Cost

A transaction with a cancelled write is aborted if an unrelated task fails unseen before its commit. Transactions whose writes all succeed list no tasks.
The package reads two private attributes of a task, since asyncio has no way to look at an exception without taking it.

## What it left

Only tasks can be listed. An error is not seen in a thread pool's future, in that of a `gather` which nothing awaits, or in a task that is still busy cleaning up.
To the package, the first looks just like a thread that has caught the error. `test_a_write_whose_error_lies_unread_in_a_thread_pool_aborts_its_transaction` is expected to fail.

An independent test of this fix found two more forms. `cancel()` on a task that has already failed marks its exception as taken, so `test_cancelling_a_task_whose_write_has_failed_aborts_its_transaction` is expected to fail.
And a task may catch the error, and later raise one that does not have it as a cause.
