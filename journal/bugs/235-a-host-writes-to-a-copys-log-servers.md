# Bug 235: a host that reaches a copy's registry writes to the copy's log servers

This bug is **fixed**. The original cluster could lose acknowledged events.

## What happened

A cluster is copied from snapshots while it runs. One of its hosts then comes to reach the copy's registry, as when a name in DNS is changed.

1. That registry names the host as the owner of its container's log, and lists its boot. So the copy's log servers admit it.
2. They have the original's names and new boots. The host takes them for its own servers after a restart, and rolls its log to them.
3. `confirm_ownership` allows the roll, since enough servers answer, none knows of a later owner, and the registry has every mark that the host has heard of.
4. The host goes on serving the original's clients and obeying its leader. What it acknowledges is on the copy's disks alone.
5. The next owner in the original recovers the log only up to the roll.

`a_host_that_reaches_a_copys_registry_acknowledges_only_what_the_original_keeps` shows it. There the original's leader finds that the container has lost an order, and makes the cluster read-only.
Nothing noticed if only appends were lost. How old the bug is was not measured. The model of `unbroken_since` has no hosts that change clusters.

## The kind

A snapshot lists every boot that ran when it was taken, so a process that outlives the snapshot is a member of both clusters. Any such process can join them:

| the process | what it did with the copy's registry |
| --- | --- |
| a host | rolled its logs to the copy's servers, or took logs over there, under the original's leader |
| the leader | rolled the controller's log there, and went on giving the original's hosts orders |
| a standby | took over the copy's log, and gave orders to the original's hosts, which that registry still named |
| a log server | made its marks there, so that the original's owners took their own registry for stale, and admitted the copy's owners to the original's ledgers |

## The fix

A boot belongs to one cluster for life. The rule sits under every request to the registry, in `registry/fork_guard`, so no caller can forget it.
A session that leads to an incarnation which the process has not used gives no answers until the log servers that the process knew, called by the boots that it knew, have found a fresh nonce there.
`verdict.rs` has the table of what follows if they do not.

A log server that has entries also refuses to start while its name is being served from another disk. Its supervisor would otherwise have started it in the copy, whose logs would have truncated the original's entries.

| option | why not |
| --- | --- |
| Refuse a roll while a replaced boot of a log server still answers | The host also takes logs over through the copy's registry, and may be cut off from the original's servers. Controllers and log servers stray too |
| Stop a host once its registry is in a new incarnation and most log servers have new boots | The copy's servers start one by one, which looks like a rolling restart if the host got there first. And a supervisor would start the host in the copy, where it would go on acknowledging for the original's clients |
| Always require a majority of the log servers | Three of six servers may be down while the registry restarts, and a test holds that takeovers then go on. So two are enough if none objects |
| Have log servers make a mark, in place of the nonce | It needs no new call, but marks on a stale registry can make a server refuse the right one later |
| Ask at every change of session | A zone's loss moves a third of all processes to another member of etcd, just when takeovers need it. A connection that was open all along needs no check |

## What it costs

A check is one write and five reads, for each process, after the embedded registry or the last known member of etcd has restarted. It asks all log servers only if three of those five do not confirm.
No node restarts while two log servers outlast the registry, which a test shows for rolling restarts and for seven of nine servers at once. Otherwise each surviving node restarts once, by `exec`.

## What no rule can tell

- A node that is *started* with the copy's registry is the copy's, and a client that calls it writes to the copy. [Bug 424](424-host-starts-on-a-copys-registry.md) has since narrowed that.
- A copy of whole disks under a stopped original's addresses is a power cut. A survivor then restarts into it, unless it has heard of marks that the copy lacks.
- Two log servers that move to the copy's registry together are a quorum there. They do so only if it has every mark that they know of, so the cluster has been idle since the snapshot, and only while they are most of the servers or are cut off from all the others. That is also just how a registry is moved.

## How it was found

`a_host_that_reaches_a_copys_registry_drops_what_its_own_leader_told_it` failed for another reason, and its log showed the roll.
Since c68b7a55, a standby confirmed a denied connection by a second one, as if it were a silence. The stray host always answered for the original's leader sooner, so the copy never had a leader.
A denial now counts as a refusal at once. A host's answer that comes before the denial still holds the claim back, since a leader that has lost the registry denies new standbys too.
