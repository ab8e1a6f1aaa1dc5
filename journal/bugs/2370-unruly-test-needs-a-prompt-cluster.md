# Bug 2370: the unruly Python test failed if any call waited for half a second

It was the test's, and is fixed. No event was wrong.

## How it showed

On crowded cores, `test_an_unruly_application_books_each_transfer_whole_and_once` failed in one run of 34, with the `ValueError` that its own dead-letter block raises.
[An earlier failure](../testing-losses.md#the-unruly-program), whose report was lost, had also ended early during a stall of the machine, and was probably the same.

## Cause

A block's exception [makes no letter](../../docs/guides/state.md#dead-letters) if any call of the process goes unanswered for half a second, since an outage may have caused it. It propagates, and the input comes again.
The test's payer and sink make calls on other threads, and its blocking stage did not expect the exception.

## Fix

The exception ends that life of the stage, and the next one goes on.
With the controllers stopped for 0.8 s in every 1.1 s, the old test failed in this way in 3 of 20 runs, and the new one in none. One run of the new one failed when no controller led for longer than a call's deadline of 15 s.
