# 360: A secure cluster cannot be backed up without its registry

**Open.** It gives no wrong answer. It was found by [trying the runbook as a new user would](../new-user.md), after the release's servers had been frozen.

Writes, commits, cuts and reads go on while the registry is away, and so do the backups of a cluster without security. A secure cluster's backup also needs the tokens and quotas, which `access`, in
[host/backup](../../crates/host/src/backup.rs), reads from the registry. So a single backup fails when its `--wait` is over, with a warning that wrongly says that no controller leads. A standby reads them again every minute, and stalls there.

This matters most when etcd is lost for good, since a last backup is the only way to keep groups' positions and named writers' numbers up to that moment.

| a fix | its price |
| --- | --- |
| Hosts answer from the copies that they follow. | It changes the servers, and each host must have every record whole. |
| The backup keeps the last one's tokens and quotas, and warns. | It lacks later changes to them, and cannot help at an empty location. |

The test is `a_secure_cluster_that_has_lost_its_registry_is_backed_up_and_restored_whole`.
