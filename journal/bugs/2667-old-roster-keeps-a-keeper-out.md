# Bug 2667: a keeper without the registry kept putting another's old boot into the set

This bug is **fixed**. An independent test found it. The proposer took every boot from its own roster, so the other keeper did not count for a second in every ten, and a fault in that second stopped the cluster.

A member's boot now changes only if it has answered, and a keeper without the registry proposes only to mend a fault. See [Fit keepers](../fit-keepers.md). The test is `a_keeper_that_has_lost_the_registry_does_not_put_an_old_boot_into_the_set`.
