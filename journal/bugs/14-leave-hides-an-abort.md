# Bug 14: `Worker::leave` and `stage.stop()` succeeded though the last commit was aborted

## How it showed

A job read its input to the end and left. Its transaction had been aborted, and it reported success with no output. Two siblings were found by reading. `leave` also succeeded if an earlier abort had been hidden by `next_batch`, and only part of that input had come again. And a worker's `commit` that was "not applied" dropped its work, so that a repeat succeeded with nothing committed. A repeat of its `abort` likewise succeeded without asking the store.

## Cause

`leave` used the commit of `next_batch`, which hides an abort because the worker will go on.

## Fix

`leave` leaves the group and then returns the commit's error. A worker remembers how far it had read at each abort that `next_batch` hid, and `leave` returns that abort unless the committed position has got there for the keys that it still has. A commit that was not applied keeps its work, and an abort keeps its transaction until it has succeeded.

## Tests

`cargo test --workspace --test client -- a_worker_that_leaves a_workers_`, and `test_a_stage_that_is_stopped_commits_all_or_says_that_it_has_not` in `make test-python`.

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read `leave` after hidden aborts, forgotten outcomes and released keys, and found no false success. In Python it ran two asyncio workers in each commit mode that were cancelled, stopped,
and broke their loops or swallowed failed writes at random: each of 3,000 inputs had one output. It also checked the `finish_batch` that was added to the reproduction. That makes the test stricter,
since without it `leave` would abort for its own reason, and the test would pass whatever became of the operator's abort. The reproduction and its control are otherwise as they were.
