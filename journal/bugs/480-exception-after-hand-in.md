# Bug 480: an exception after `hand_in` aborted nothing

## How it showed

Independent tests of stages and of the interfaces each found it. A transaction's block raised an exception after `hand_in()`, and another process then committed it.

## Cause

The block took a part that was handed in for a transaction that had ended.

## Fix

An exception always asks for an abort.

## Tests

`test_an_exception_aborts_a_transaction_that_has_been_handed_in`.

## Cost

One needless call if the block had committed already.
