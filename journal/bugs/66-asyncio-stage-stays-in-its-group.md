# Bug 66: an asyncio stage that raised or broke did not leave its group

## How it showed

Under `asyncio.run`, a stage's loop raised an exception and `main` ended. Its keys waited for `member_timeout`.

## Cause

The worker left in the `finally` of an asynchronous generator. That runs in a later task, which `asyncio.run` cancelled half way.

## Fix

Leaving is a task of the native runtime, which goes on when its waiter is cancelled. The process waits up to five seconds for such tasks when it exits.

## Tests

`test_an_asyncio_stage_that_raises_leaves_its_group_at_once` in `make test-python`.

## Cost

A process whose cluster cannot be reached may take five seconds longer to exit.

## What failed on the way

Nothing.

## Attempt to break it

An independent review cancelled asyncio stages, or made them raise, about 280 times at random moments, and started each again at once under the same name, in each commit mode.
No leaving disturbed its successor, and each input had one output. It did not time the leaving.
