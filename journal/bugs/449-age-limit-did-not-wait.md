# Bug 449: a limit of age did not wait for a group beside a limit of bytes

## How it showed

An independent test of compaction set limits of 3 s and 1 TB. A group that was 22 s behind was truncated.

## Cause

Any limit of bytes ended the wait, however far off it was.

## Fix

The wait ends only once the limit of bytes has itself passed the head.

## Tests

`state/tests/retention.rs`: `age_limit_waits_for_a_group_until_a_limit_of_bytes_is_reached_too`.

## Cost

None.
