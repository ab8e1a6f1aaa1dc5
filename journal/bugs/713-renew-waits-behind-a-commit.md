# Bug 713: Python's `renew` and `abort` wait behind a commit

It is open. An independent test of the clients found it in release 0.2.0, on real processes.

## How it showed

A transaction's `renew` and `abort` waited behind its pending commit.

## Cause, by reading

The object's lock is held through the commit.

## Test

There is none yet.
