# Bug 589: a forgotten writer got a 200

## How it showed

An independent test of the interfaces forgot a writer, or replaced its stream, in the middle of a replay over HTTP.

## Cause

In a stream of one segment the gateway left the check to the append. A used number sends none.

## Fix

It asks unless the first number is known to be unused.

## Tests

`a_writer_that_is_forgotten_during_its_replay_is_told_so`.

## Cost

One call for each replayed request, as in wider streams.
