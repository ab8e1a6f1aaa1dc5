# Bug 1121: over HTTP, a repeated scale or reset got another answer than the first

## How it showed

An independent test of the interfaces repeated requests under their ids. A scale to 4 was answered with the 8 segments of a later one.
A reset had no `before`, which is what the fix of [590](590-repeated-reset.md) left, and its `after` was the group as it had since become.

## Cause

The controller remembered only whether a request had succeeded.

## Fix

It logs a report of what a scale or a reset does, in the same record as the outcome, and forgets both together. The gateway answers every try from that report, the first too.
Reports take their room from the memory of requests, and count towards a client's rate. Keeping a scale's whole map was rejected, since a few large ones would fill that memory.

## Tests

`a_repeated_scale_gets_the_first_answer` and `a_repeated_reset_gets_the_first_answer`.

## Cost

A new call, which an HTTP scale or reset with an id makes once, and two stored fields. There is no report until an upgrade is finalised, nor one that would take over a quarter of that memory.
