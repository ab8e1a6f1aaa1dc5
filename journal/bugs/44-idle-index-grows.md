# Bug 44: an idle stream's index grows outside every quota

This bug is **open**. No fix has been tried yet.

## How it showed

Transactions of many pieces were committed to streams that then fell idle. The container's snapshot grew until the log servers could not hold it, and writes stopped.

## Cause

Index pages are written only as part of an object that has events too.

## Fix

To try: make a stream due for tiering for its pages alone, and count what stays in memory against the budget.

## Tests

Expected to fail: `commits_to_streams_that_then_fall_idle_do_not_grow_a_snapshot_that_the_log_cannot_hold` in `cargo test -p anabranch-sim --test containers`.
