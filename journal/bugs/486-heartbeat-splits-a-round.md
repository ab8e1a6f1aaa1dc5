# Bug 486: a heartbeat split a stage's shared transaction

## How it showed

An independent test of workers found it. In `CommitMode::Stage`, two workers with heartbeats committed separately in every round.

## Cause

Only work with input joined the round. A write before the first input began a private transaction, which the input then used.

## Fix

Work with output joins it too, unless it has been given up.

## Tests

`a_heartbeat_before_the_first_input_of_a_round_does_not_split_its_transaction`.

## Cost

A worker that writes only heartbeats now takes part in the round, so its failure aborts the others' work.
