# Hosts are told that the log servers have moved

`a_cluster_that_starts_on_other_machines_tiers_once_its_storage_is_claimed` moves every log server while the hosts are stopped. To a host that looks like a copy's registry, so since [bug 425's fix](../bugs/424-host-starts-on-a-copys-registry.md) it refuses to start.
The test now gives the hosts `--accept-moved-log-servers`, as the runbook says. Its assertions are the same.

`a_write_that_was_turned_down_is_unknown_since_a_copy_may_yet_be_stored` needs a restarted host that answers but reaches no log server. Such a host now waits before it answers, so the test gives it the same setting. Its faults and assertions are the same.

An independent review, by reading, found both **as strict** on what they assert. The setting skips only the wait for a known log server. The host's other checks still run, and `running_copy/forks.rs` requires the refusal without it.
The first test now follows the runbook. The second still requires that every datagram be answered, that the late copy be stored, and that the outcome be unknown.

They no longer show that a host starts unaided in either state. The product has given that up, and bug 425 records the cost. Nothing need be put back.
