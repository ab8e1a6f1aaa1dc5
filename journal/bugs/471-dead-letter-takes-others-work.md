# Bug 471: a failed dead-letter block dropped other tasks' work, and kept a write of its own

## How it showed

An independent test of stages found it. With a task for each event, one bad event cost 282 to 426 of 1,000 payments, with no error. With `asyncio.gather` inside a block, the letter and the debit were committed without the credit.

## Cause

The savepoint belonged to the worker. Whatever arrived while it was open went into it, and whatever arrived later did not, whoever had made the call.

## Fix

Each call names its batch and its block, which a context variable carries. The extension admits it only if those are the ones that are open (`python/src/scope.rs`). A refused call also stops the worker, since its task's error may never be seen. Reads of state are refused too, since they could see a change that is then taken back.

## Tests

`test_a_failed_block_cannot_take_another_tasks_work_with_it`, `test_a_failed_block_takes_back_a_write_that_has_not_ended`, `test_a_task_that_outlives_its_block_is_refused`, `test_an_unruly_application_books_each_transfer_whole_and_once`.

## Cost

A stage whose tasks overlap a block is refused even when the block succeeds. A block's own threads need its context.
