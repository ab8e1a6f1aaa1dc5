# Hosts are told that the log servers have moved

`a_cluster_that_starts_on_other_machines_tiers_once_its_storage_is_claimed` moves every log server while the hosts are stopped. To a host that looks like a copy's registry, so since [bug 425's fix](../bugs/424-host-starts-on-a-copys-registry.md) it refuses to start.
The test now gives the hosts `--accept-moved-log-servers`, as the runbook says. Its assertions are the same.

`a_write_that_was_turned_down_is_unknown_since_a_copy_may_yet_be_stored` needs a restarted host that answers but reaches no log server. Such a host now waits before it answers, so the test gives it the same setting. Its faults and assertions are the same.

No one else has checked these changes.
