# Bug 1940: a throttled worker in stage mode repeats a transaction that is always aborted

## How it showed

`a_worker_whose_backlog_cannot_be_stored_within_one_transactions_time_takes_it_in_several` never ended at 4c431e43. An operator there aborts every transaction that is 4 s old. The worker sent the same 150 KB every 5 s, for ever.

## Cause

In stage mode, a requested abort of complete work was taken for another worker's giving up, so the window did not shrink. Until then the backlog had filled the window, and the aborts had come during a flush.

## Fix

That excuse no longer holds for a transaction that was throttled. The test passes with this alone. It also passes with only ac3c51c3's slower growth of the window, which avoids the state but cannot leave it, so no test now fails without this rule.
