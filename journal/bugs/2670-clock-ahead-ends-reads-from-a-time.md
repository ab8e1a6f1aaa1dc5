# Bug 2670: a clock that had been ahead ended a compacted stream's reads from a time

An independent test found it. It broke C4. The leader's machine was a year ahead for 20 s, in which a key was deleted through its host and a pass ended. Reads from "5s ago" were then refused for a year.

## Cause

The pass took the tombstone's time for the past, by its own machine's clock, and the horizon kept that time when it took effect.

## Fix

A pass judges by [the median of three hosts' clocks](../expiry-clocks.md), and a horizon's time is capped again by the leader's clock when it takes effect. That changes what an old record does only if the leader's clock has gone back between two passes.

## Test

`a_horizon_that_was_dated_by_a_clock_that_was_ahead_takes_effect_only_up_to_the_present`.
