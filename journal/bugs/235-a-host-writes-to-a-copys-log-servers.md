# Bug 235: a host that reaches a copy's registry writes to the copy's log servers

This bug is **open**. The original cluster can lose acknowledged events.

## What happens

A cluster is copied from snapshots while it runs. One of its hosts then comes to reach the copy's registry, as when a name in DNS is changed.

1. That registry names the host as the owner of its container's log, and lists its boot. So the copy's log servers admit it.
2. They have the original's names and new boots. The host takes them for its own servers after a restart, and rolls its log to them.
3. `confirm_ownership` allows the roll, since enough servers answer, none knows of a later owner, and the registry has every mark that the host has heard of.
4. The host goes on serving the original's clients and obeying its leader. What it acknowledges is on the copy's disks alone.
5. The next owner in the original recovers the log only up to the roll.

`a_host_that_reaches_a_copys_registry_acknowledges_only_what_the_original_keeps` shows it. There the original's leader finds that the container has lost an order, and makes the cluster read-only.
By the code, nothing would notice if only appends were lost. No test shows that yet. How old the bug is was not measured. The model of `unbroken_since` has no hosts that change clusters.

## Options

| option | what it leaves open |
| --- | --- |
| Refuse a roll while a replaced boot of a log server still answers | The host also takes logs over through the copy's registry. It may also be cut off from the original's servers. |
| Stop a host once its registry is in a new incarnation and a majority of the log servers have new boots | Its new boot would be listed only in the copy, so this looks complete. Hosts would then restart after some outages that they now outlast, which needs the storms. |

## How it was found

`a_host_that_reaches_a_copys_registry_drops_what_its_own_leader_told_it` failed for another reason, and its log showed the roll.
Since c68b7a55, a standby confirmed a denied connection by a second one, as if it were a silence. The stray host always answered for the original's leader sooner, so the copy never had a leader.
A denial now counts as a refusal at once. A host's answer that comes before the denial still holds the claim back, since a leader that has lost the registry denies new standbys too.
