# Bug 1706: a lag was 0, or too low, behind saved events

## How it showed

A stopped group's lag was 0 for up to 0.4 s after 1,000 events had been acknowledged, in 10 rounds of 10. A program that waits for 0 and then stops its stage stops it too soon.

## Cause

The leader answered from the hosts' last reports. It also left out commits that were answered but not yet merged, and rounded a small share of a few bytes down to 0.

## Fix

A lag of 0 [waits for fresh reports](../whole-or-refused.md#a-lag-of-0). Unmerged commits count, and bytes and events round up from 0.

## Test

`a_lag_is_not_zero_once_one_event_has_been_acknowledged_or_committed`, `a_lag_is_not_zero_while_a_commit_waits_for_its_merge` and `a_lag_is_unknown_and_not_zero_while_the_hosts_of_its_source_are_silent`
