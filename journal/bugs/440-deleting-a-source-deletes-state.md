# Bug 440: deleting a join's small source deleted all the stage's state

## How it showed

An independent test of suspected losses deleted a table and made it again while the stage that joined it was stopped. The group and its state went without a word, and 100 payments were paid out twice.

## Cause

The guard asked only whether the stream's groups had workers.

## Fix

A stream's deletion needs force if any group that goes with it has workers, state, another source or unread events. See [the decision](../changes-that-need-force.md).

## Tests

`client/tests/cluster/in_use.rs`: `a_joins_source_is_deleted_only_by_force`, and `state/tests/random_calls.rs`.

## Cost

Such deletions now need force. One whose stream has only stopped groups waits for a cut.
