# Bug 710: `--resume` accepted an empty input

## How it showed

An independent test of the clients resumed an unfinished import with nothing, and got exit code 0.

## Cause

Only comparisons that had seen an event had to be finished.

## Fix

An empty input falls short of every recorded input that reaches its first number.

## Tests

`an_empty_input_does_not_finish_an_earlier_one`.

## Cost

A job that resumes with nothing new must give `--first-sequence`, or skip the command.
