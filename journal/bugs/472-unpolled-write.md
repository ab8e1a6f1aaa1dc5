# Bug 472: a write that `select!` dropped before its first poll was committed past

## How it showed

An independent test of the Rust client found it. A stage cancelled its writes at a deadline. Between 14 and 33 of 1,000 payments had no output, and there was no error.

## Cause

The work was marked as incomplete inside an `async fn`, and so only at its first poll. `or_dead_letter` had the same fault.

## Fix

A batch, a write, a change and a block each count as unfinished from the call until they are seen to succeed, and only work with nothing unfinished gets a position (`worker/scope.rs`). The calls are plain functions that return futures. Making `finish_batch` compulsory was rejected: the documented loop is safe without it, since a write after that loop is refused.

## Tests

`a_write_or_a_block_that_is_dropped_before_its_first_poll_brings_its_input_again`, `an_unruly_application_books_each_transfer_whole_and_once`.

## Cost

A write in a disabled branch of a `select!` counts as cancelled, since the macro still makes the call.
