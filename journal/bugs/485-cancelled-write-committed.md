# Bug 485: with asyncio, a transaction's cancelled write was committed

## How it showed

An independent test of workers found it. A `TaskGroup` cancelled the task of a write before it had started. The program wrote again, and both were committed.

## Cause

A write is queued when it is called, and the next call runs it. Only the coroutine cancelled it, and a coroutine that has not started runs none of its code.

## Fix

The coroutine is now an object whose `throw` and `close` cancel the call. A task hears of its cancellation only at its next turn, so a call yields once before it runs another's. If a write's caller is still cancelled after the write has taken effect, the commit is an abort.

## Tests

`test_a_transactions_cancelled_write_is_not_run_by_the_next_call`, `test_a_write_that_is_cancelled_after_another_call_has_run_it_aborts_its_transaction`.

## Cost

One more turn of the event loop for a call that is awaited out of order.
