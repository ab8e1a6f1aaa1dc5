# Bug 1831: two log servers of three can be up, and acknowledge nothing

## How it showed

Of three log servers, C is cut off or stopped for 8 s. B then goes, just as C returns. A and C reach each other, but appends wait until B returns or is declared lost.
Release 0.3.0 went on after 0.3 to 2.2 s. If C was only cut off, and is back 0.3 s before B goes, nothing waits.

## Cause

The keepers shrank to A and B, and a set of two needs both to change. The logs had left C too, and cannot move back without the keepers.

## What is left

Nothing is lost. If C has restarted, its disk may be old, so the wait is needed. If it was only cut off, the wait is the price of [shrinking to two](../keepers.md).
