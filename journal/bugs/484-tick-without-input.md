# Bug 484: a tick without input let output for given-up input commit

## How it showed

An independent test of workers found it. A stage held its output until a tick, and its commit was aborted. A value expired, so a tick came before the next batch. The stage wrote again, the input came again, and one payment was paid twice.

## Cause

`step` stopped giving up writes at any tick whose work was complete. An expiry makes such work, and so does an idle position.

## Fix

Only a batch ends that state.

## Tests

`a_tick_without_input_does_not_let_output_for_lost_input_commit`, for both kinds of tick.

## Cost

A stage that writes at every tick commits nothing between losing input and getting its next batch.
