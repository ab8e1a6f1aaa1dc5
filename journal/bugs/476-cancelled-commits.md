# Bug 476: a stage with state never committed under `select!`, and a write after the cancelled call was refused

## How it showed

An independent test of the Rust client found it. Beside an interval of 20 ms, a worker wrote the same 30 MB of state into one transaction again and again, at 100 MB a second. Another stage's heartbeats were accepted until one met a half-done commit.

## Cause

A commit ran in its caller's future, so each cancellation began it again, or left it with its receipt made.

## Fix

Every commit is a task of the worker's, which owns the transaction and the sealed changes (`worker/commit.rs`). What is written meanwhile belongs to the next transaction, and is given up if the commit fails. The requests that begin, renew, settle, release and rejoin also outlive a cancellation (`resumable.rs`).

## Tests

`a_stage_that_is_cancelled_at_every_wait_commits_its_state_once_and_rejoins`, `a_write_after_a_cancelled_call_is_always_taken_with_explicit_finish_and_never_without`.

## Cost

A task for each commit and each of those requests. A spare transaction's shelf life now counts from before the flush.
