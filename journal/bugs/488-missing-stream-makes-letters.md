# Bug 488: in Rust, a missing stream or an outage made dead letters

## How it showed

An independent test of workers found it. A block opened a missing stream, and its good event became a letter.

## Cause

`or_dead_letter` treated all errors alike.

## Fix

The client notes such a failure where a request ends, in a task-local variable. A block that then fails makes no letter, and the call returns that error. Looking into the block's own error was rejected, since that can be of any type, or mere text.

## Tests

`a_missing_stream_or_an_outage_makes_no_dead_letter_however_its_error_is_wrapped`. The program that first showed it now stops with `UnknownStream`, before it counts the letters.

## Cost

A block that gets over a missing stream, and then fails for its event, makes no letter either. Other tasks, plain writers, readers and timeouts were left to [1122](1122-outage-makes-letters-by-other-ways.md).
