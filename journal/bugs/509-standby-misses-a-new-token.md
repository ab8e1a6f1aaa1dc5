# 509: A backup lacked a token from before its time

**Fixed.** An independent test of backups found it.

## How it showed

One host was cut off from the registry. A standby that asked that host went on for a minute without a new token.

## Cause

The host answered that nothing had changed from its own memory, however old that was.

## Fix

The host first asks the registry for any change that it has not heard of. If it cannot, the backup merges all hosts' copies, as for [bug 360](360-secure-backup-needs-the-registry.md).

## Tests

`a_backup_has_a_token_that_only_one_host_has_heard_of`

## Cost

Two small reads of the registry for each backup of a secure cluster.
