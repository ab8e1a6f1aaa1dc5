# 360: A secure cluster could not be backed up without its registry

**Fixed.** It was found by [trying the runbook as a new user would](../new-user.md).

Writes, commits, cuts and reads go on while the registry is away. But a secure cluster's backup read the tokens and quotas from the registry, so a single backup failed, and a standby stalled within a minute.
If etcd was lost for good, so was all that had been confirmed since the last backup.

## Fix

Hosts keep whole records of tokens in memory. After 3 s without the registry, a backup asks every host for its copy, and merges those that answer. A revocation wins, and so do the latest quotas.
That is sound, since a revocation succeeds only once every host has it. A host that has yet to read either table does not answer. The backup is marked, and its restore warns.

Keeping the last backup's tokens instead would lack later revocations, and could not help at an empty location.

## Tests

`a_secure_cluster_that_has_lost_its_registry_is_backed_up_and_restored_whole`, which is no longer expected to fail, and `a_backup_without_the_registry_has_the_tokens_and_revocations_that_hosts_know`.

## Cost

A new call. Each backup takes 3 s longer while the registry is away. 0.2.0 cannot restore a marked backup, so this works only once an upgrade is finalised.
