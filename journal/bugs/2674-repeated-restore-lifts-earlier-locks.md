# Bug 2674: a repeated restore lifted an earlier restore's locks

An independent test found it. It was a security hole, against B14. A restore was run again with `--keep-tokens` and `--names-never-reused`, and a leaked token that an earlier restore had left suspended then worked.

## Cause

The repeat resumed every token and unlocked every name, since a lock does not say which restore made it.

## Fix

The first try notes which locks are its own, in a small file beside its cut in long-term storage. A repeat lifts only those. Putting the restore's id in each lock would have changed three stored formats, and the backup itself may be gone by then.

## Cost

A restore that an earlier release began has no such file. Its repeat with a new flag fails, and names the commands that lift locks by hand.

## Test

`a_repeated_restore_lifts_no_lock_of_an_earlier_one`.
