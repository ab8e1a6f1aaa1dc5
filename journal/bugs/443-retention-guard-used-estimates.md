# Bug 443: a lower retention limit took unread events without force

## How it showed

Independent tests of compaction and of the design got a limit past a group in four ways: with one worker behind, just after a failover, just after a write, and as a stream's first limit of age.

## Cause

The guard compared sums of bytes, though retention cuts all keys at one moment. It took the sizes from hosts' last reports, which are zero under a new leader, and took an unknown age for a young one.

## Fix

The request takes a cut of its own, and each group's position is compared, key by key, with that and with where the limit would put the head. An unknown age counts as too old, but the request first waits for running groups to pass its cut. Telling an unknown size from zero would have left the stale ones.

## Tests

`client/tests/cluster/in_use.rs`: `events_that_were_just_written_count_as_a_stopped_groups_unread_ones`, `a_first_limit_of_age_waits_for_running_workers_and_is_refused_if_they_stay_behind` and `a_group_that_is_behind_in_only_some_keys_keeps_their_events`.

## Cost

One cut for each such request, and a wait of up to 12 s. A stage that commits less often than that may need force for a first limit of age.
