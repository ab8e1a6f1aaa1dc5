# Bug 444: starting compaction took a stopped group's events without force

## How it showed

An independent review of the design predicted it. After `stream configure --compact`, a stopped group got 10 of its 1,000 events.

## Cause

That request never looked at groups.

## Fix

It is judged as a limit of age is ([443](443-retention-guard-used-estimates.md)), and every interface can force it.

## Tests

`client/tests/cluster/in_use.rs`: `events_that_were_just_written_count_as_a_stopped_groups_unread_ones`.

## Cost

`SetCompaction` has a new field. A client of 0.2.0 cannot force it.
