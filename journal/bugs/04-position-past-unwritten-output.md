# Bug 4: a Rust worker committed its position past inputs whose writes had failed or were cancelled

## How it showed

A write failed at its deadline and the application entered its loop again, or the loop was dropped in a `select!` and the worker left. The position was committed after the whole batch, with some of its output missing.

## Cause

A write that did not succeed left no trace, and a commit took the reader's position as done. Nothing told whether the stage had been through its batch.

## Fix

One rule: work that may lack some output is marked as incomplete, and its commit is an abort, after which the input comes again.

- A write sets the mark before it does anything, and only its success takes that away. A cancelled write that is repeated still counts, since a repeat cannot be told from another input's equal output.
- Events come as a `Batch`, which notices a `for` loop that ends early. A commit in the middle of such a loop is refused.
- What is written after an `abort` in the middle of a batch is incomplete too, since it would otherwise be committed twice.
- `leave` commits only if a later call has said that the last batch was dealt with: `next_batch`, `step`, `commit` or `finish_batch`. Otherwise it aborts, leaves, and returns `Aborted`.

A stage that walks a batch as a slice, stops half way, and then asks for the next batch has said that it is done, and is believed.

## Tests

`cargo test --workspace --test edges workers::`. The storms of `edges` now cancel workers' writes, let them fail, ignore both, and drop loops in the middle of a batch. With the abort of incomplete work taken out, they fail at their first seed, and so do six of the other tests.

## Cost

`next_batch` and `Step::Events` give a `Batch` in place of a `Vec`. A caller that leaves right after a batch must call `finish_batch` first, and two tests now do.
A cancelled write costs its whole transaction. An event that is too large can no longer be skipped by ignoring the write's error.

## What failed on the way

Nothing.

## Attempt to break it

Not yet made.
