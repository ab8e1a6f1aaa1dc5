# Bug 220: output that was made from old state could commit after a change of that state

## How it showed

An independent check found it by reading, and then showed it in the simulator. A stage joins payments with limits. A payment's transaction reads the key's limit and changes nothing. Its commit is held up, and the abort that follows never reaches the controller. The worker then commits a new limit from its other source, and the first transaction commits after that. The key's output had the new limit, and then a payment that was judged by the old one.

## Cause

After a rollback, a worker settled only the transactions that had changed state. With one source, the next commit of input conflicts with the late one. A commit that has only another source's input, or only timers, does not.

## Fix

Once a stage has read any state, each of its transactions is settled after a rollback. That costs one call after a failed commit, and nothing for a stage without state.

## Test

`a_transaction_that_only_read_state_cannot_commit_after_a_later_change_of_it`
