# Bug 221: `leave` could succeed after a rejoin, with the worker's input uncommitted

## How it showed

An independent check found it by reading, and then showed it in the simulator. A worker times out with a transaction open, and another takes its keys. It wakes in `next_batch`, which passes over the abort, and rejoins. Its `leave` then succeeded, which says that all its input is committed, though none was. No event was lost, since the other worker still had that input to do.

## Cause

The worker remembers a lost commit for as long as its own position is behind that commit's. It compared only the keys that both had. After a rejoin it may hold none of them.

## Fix

It also remembers a lost commit while it lacks any of that commit's keys. `leave` asks the controller for the group's position, and succeeds only if someone has committed that far. If it cannot ask, it fails.

## Test

`leaving_after_a_rejoin_succeeds_only_if_someone_has_committed_the_input_that_was_lost`
