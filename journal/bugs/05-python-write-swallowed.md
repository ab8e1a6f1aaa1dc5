# Bug 5: a Python stage's first write to a stream gave up, and a caught exception dropped its event

## How it showed

No controller answered for 15 s when a stage first wrote to a stream. `batch.write` raised an error, the stage caught it as the documents suggested, and its position was committed without that output.

## Cause

The output stream was opened under the deadline for administration. A write that failed there, or in its arguments, left no trace in the batch.

## Fix

Stages and transactions open their streams under the deadline for writes. A batch counts each write from its call until its success. Going on with any left raises `UnfinishedBatchError`, and nothing more is committed.
That covers a write that was refused, was cancelled, is still running in another task, or was never awaited.

## Tests

`test_a_stages_first_write_to_a_stream_outlasts_an_outage`, `test_a_swallowed_error_of_a_write_cannot_skip_its_input` and `test_a_write_that_has_not_ended_keeps_its_batch_from_being_committed`, in `make test-python`.

## Cost

A result that is too large, or of the wrong type, can no longer be skipped by catching the exception of `batch.write`. The stage must check it first. A loop that only peeks into a batch must use `list(batch)`.

## What failed on the way

Nothing.

## Attempt to break it

An independent review found that one whole loop over a batch hid another that had ended early. A stage that first gathered the batch's data, and then swallowed an exception
in the loop that wrote, had its position committed past the rest. Now every loop that is begun must reach its end, in the blocking client and in asyncio.
`test_a_whole_loop_over_a_batch_does_not_make_good_one_that_ended_early` failed before that. Reading the paths for cancellation, threads and late writes showed nothing more.
