# Bug 4: a Rust worker committed its position past inputs whose writes had failed or were cancelled

## How it showed

A write failed at its deadline and the application entered its loop again, or the loop was dropped in a `select!` and the worker left. The position was committed after the whole batch, with some of its output missing.

## Cause

A write that did not succeed left no trace, and a commit took the reader's position as done. Nothing told whether the stage had been through its batch.

## Fix

One rule: work that may lack some output is marked as incomplete, and its commit is an abort, after which the input comes again.

- A write sets the mark before it does anything, and only its success takes that away. A cancelled write that is repeated still counts, since a repeat cannot be told from another input's equal output.
- Events come as a `Batch`, which counts as dealt with only after a `for` loop has run to its end, or after `finish_batch`. Any loop that ends early spoils it. A commit or a further step inside a loop is refused.
- What is written after input has been given up, and before the next step, is incomplete too, since it would otherwise be committed twice.
- `leave` commits only if a later call has said that the last batch was dealt with: `next_batch`, `step`, `commit` or `finish_batch`. Otherwise it aborts, leaves, and returns `Aborted`.

- `next_batch` returns an error after ten such aborts without a commit, since the stage may never get on.

- A write that comes after a loop over its batch has ended, as from a copy of the events or in a second loop, is refused. Such a stage could be stopped just before that write, while its batch looks dealt with.
  It must set `WorkerOptions::explicit_finish`, with which only `finish_batch` counts. So the mistake shows at its first batch, and not at the first cancellation.

A stage that calls `finish_batch` has said that it is done, and is believed. Python needs no such option, since an exception or a cancellation leaves the stage's loop, which gives up all since the last commit.

## Tests

`cargo test --workspace --test client -- edges::workers:: edges::batches::`. The storms of `edges` now cancel workers' writes, let them fail, ignore both, and drop loops in the middle of a batch. With the abort of incomplete work taken out, they fail at their first seed, and so do six of the other tests.

## Cost

`next_batch` and `Step::Events` give a `Batch` in place of a `Vec`. A caller that leaves right after a batch must call `finish_batch` first, and so must one that uses a batch only as a slice, as by `batch.iter()`. Three tests now do.
A stage that writes after its loop needs `explicit_finish`.
A cancelled write costs its whole transaction. An event that is too large can no longer be skipped by ignoring the write's error.

## What failed on the way

The first fix had the holes that are listed below.

## Attempt to break it

An independent review broke the first fix in six ways. Each now has a test in `edges/batches.rs`, which failed before it was mended.

- A stage that was stopped between `next_batch` and its loop, as in a lookup for the whole batch, lost that batch's output.
- So did one that stopped in a loop over `batch.iter()`, and one whose broken loop was followed by a whole one.
- A commit was accepted at a batch's last event, though that event's output might not be written yet.
- A stage could take a second batch while it held the first unread, so that a commit could come between.
- A stage that answered an aborted commit by writing the same again had that committed without a position, and so twice: 400 outputs for 200 inputs.
- A stage that ignored the error for an event that is too large, or zipped a list with its batch, did the same work again for ever with no error.

The review also read the older tests that the fix changed. The reproductions of this bug are as they were. The `finish_batch` in the command's test of groups loosens nothing.
The review itself added one to `cluster/errors.rs`, and made the test of a commit inside a loop require a refusal at the last event too.

A second review checked two more changes. `a_worker_whose_commit_is_in_doubt_says_so_until_the_store_answers` only gained `finish_batch`.
`a_commit_in_the_middle_of_a_batch_is_refused_and_spoils_nothing` is stricter: it names the error, requires it at the last event too, and still requires a commit for each batch.

A third review stopped a stage at 60 random moments in each of 40 seeds, and then went on, committed, cancelled a commit or left. The stage used plain loops and streams, and with `explicit_finish` also copies, `peekable` and `buffered`. Each input had one output.
From reading only: a stage that keeps totals in memory and writes them at each tick has said that its batches are dealt with, so `leave` commits its position. It must write them first, or call `abort`.
