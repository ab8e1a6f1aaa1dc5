# 310: With half of the log servers gone, a claim of the storage did nothing

**Fixed.** It lost nothing, but no object was deleted until the leader changed. Seed 242 of the `pipeline` storm found it, at f8ecfc88.

Two of four log servers were gone for good, and then the registry restarted while the controllers kept running. So they forgot `unbroken_since`, and could not take it back, since that needs a majority of all the log servers.
Nor did the leader declare a break, since that needs a majority too. Hosts that have no value delete nothing.

An operator's claim is meant to count in such a cluster, as long as no log server has started since it was made. But the leader looked for a claim only once it knew of a break.

It now also looks when it has no value, and has heard from at least two log servers but not from most. The conditions under which a claim counts are unchanged.

The test is `a_claim_counts_though_half_of_the_log_servers_are_gone_and_the_leader_has_outlasted_the_registry`.

## What is left

Until the claim, `status` shows the missing log servers but no held bytes, since hosts count those only once they know of a break.
