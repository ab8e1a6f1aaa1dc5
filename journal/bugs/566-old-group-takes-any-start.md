# 566: A group from release 0.1.0 took any start

An independent test of suspected bugs found it.

## How it showed

A group that 0.1.0 had made at the head accepted `start="tail"`, with only a warning, and processed 100 earlier events.

## Cause

That release did not record where a group was asked to start.

## Fix

A start is accepted only if it is the head, or is known to be the group's own. So a group that recorded none refuses every other.

A first fix refused it only for a group that was still at its stream's beginning, so as to spare programs that have given the same start since 0.1.0. That left out every group in real use.
Two other rules were rejected. Adopting the first start after the upgrade may adopt the wrong one. Accepting a start that the group has passed ignores a wish to read again.

## Tests

`group_that_recorded_no_start_has_none_until_it_is_reset` and `group_that_recorded_no_start_refuses_another_after_it_has_moved`.

## Cost

A program that has given the same start since 0.1.0 must leave it out. The error and the changelog say so.
