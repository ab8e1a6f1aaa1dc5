# Bug 713: Python's `renew` and `abort` wait behind a commit

An independent test of the clients found it in release 0.2.0, on real processes.

## How it showed

A transaction's `renew` and `abort` waited behind its pending commit.

## Cause

The object's lock is held through the commit.

## Fix

`renew` takes no turn at the object. Nor does `abort` wait for one, once a commit or a hand-in has been called.

## Test

`test_a_transaction_can_be_renewed_and_aborted_while_its_commit_waits`.

## Cost

Such an abort may be sent twice.
