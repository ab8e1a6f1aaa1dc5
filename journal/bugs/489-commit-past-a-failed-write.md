# Bug 489: with asyncio, a commit went ahead though a write before it had failed

## How it showed

An independent test of workers suspected it, from the code. `gather(txn.write(...), txn.commit())` could commit a debit without its credit.

## Cause

A failed write leaves its transaction usable, since the program is told and decides. Here it had decided before it was told.

## Fix

A commit or a hand-in counts the failures that had been reported when it was called. If there are more at its turn, it aborts.

## Tests

`test_a_commit_aborts_if_a_write_ahead_of_it_fails_after_it_was_asked_for`, and `test_a_transaction_commits_without_a_write_whose_failure_was_caught` as its control.

## Cost

None.
