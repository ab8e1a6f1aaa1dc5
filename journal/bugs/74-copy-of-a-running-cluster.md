# Bug 74: a copy that is made from snapshots of a running cluster takes over the original

This is fixed, but for two remainders, in which a node cannot tell a copy from its own cluster.

## How it showed

An independent review of [bug 10](10-restored-copy.md) ran a copy of the registry beside log servers that had not restarted since it was made. A takeover in the copy
fenced the original's log, and stopped its owner. A copy's controller could also give orders to the original's hosts, and a copy's host passed its clients' calls to the original's leader.
A copy that was given the original's storage took the original's later objects for garbage.

## Cause

A node told a copy's calls from its own cluster's only by the boot that they named. The copy's registry names the right boots until the original's nodes restart.

## Fix

**Calls.** A copy's *callers* are boots that the original's registry has never held. So a process lists its boot in the registry before it calls a node, and names it in its hello, with the revision of that write.
Log servers, hosts and controllers follow the list (`registry/boots.rs`), and read no call of a boot that is not on it. That is decided for each connection, so it covers fences, appends, surveys,
assignments, orders, forwarded calls, relays, pulls, standbys and the exchange of revoked tokens alike. The copy then finds the original's nodes down, and runs on its own.

A caller that a node has once seen on the list never needs the registry again. A node that cannot read the registry, and meets an unknown boot, refuses it in two cases:

- The caller's revision is no later than the node's last read, which would therefore have shown it. A node reads every 5 s for this.
- The node has refused a caller before, so a copy is known to be about.

Otherwise it admits the caller, and closes the connection if the registry, once it is back, does not list it.

**Storage.** A badge is made only after the registry has named one of the generation before. A host that starts on storage which is two generations ahead of its registry stops, unless the cluster is read-only (`host/badge/ahead.rs`).

## What remains

**1. A node that has lost the registry admits a copy that is about as new as its last read.**

No fix keeps both this and progress. Cut a ledger's servers off from every node but one new process, which asks to take over. In one run that process is the cluster's own, and has registered in its registry.
In the other it is a copy's, and has registered in a snapshot of that registry, which was taken as the links were cut. The snapshot has every key and record, so the process can send the same bytes in both runs, and the servers have no one else to ask.
They admit it in both or in neither. The first run has the registry, a quorum of log servers and a host, so P1 of the [promises](../../docs/promises.md) requires that they do. Asking other nodes would only narrow the case to this one.

We also built the stricter rule, by which a node refuses every caller that it has not seen listed. The test of this case then passed. But on a sound cluster, a restarted host could take no log over while the log servers were cut off from the registry,
and no commit was answered under a restarted controller while the hosts were. `control_a_new_process_takes_over_on_log_servers_that_lack_the_registry` and `control_a_commit_that_is_made_before_the_first_answer_is_merged_if_no_log_has_gone_back` failed so.
That breaks P1, if "with the registry" does not mean that every node reaches it, so we did not keep it. Those controls came with the fixes of bugs 73 and 74. Of the older tests we ran about 110, and none failed.

**2. A copy that is given the original's own storage, against the documents, is not stopped if the original has renewed the badge less than twice since.**

No fix keeps both this and the collection of objects. Stop a cluster, take snapshots of its disks, start nodes from those on the same storage, and delete a stream. In one run the first disks have been destroyed, so this is a restore.
In the other they have not, and the original is started again later. Until then the runs differ only in disks that are switched off, so the stream's objects are deleted in both or in neither.
O11 and O13 of the promises require that they are in the first, and the original then lacks them in the second. The same holds for an original that is paused, or cut off from the storage.

A claim in the storage that a running original renews would narrow this to those cases. It has not been built. It would cost every idle cluster a put every few seconds, and the documents ask for a backup to be made with every node stopped, when no claim is renewed.

A process that is cloned with its memory has the original's boot, and is not told apart. A copy's status page asks the leader that its registry names, so it shows the original until the copy has a leader. It changes nothing.

## Tests

- `cargo test -p anabranch-sim --test log_hazards restored_copy::` has the first case, each rule for a node without the registry, a control in which a new process takes over on such nodes, and remainder 1.
- `cargo test -p anabranch-sim --test log_hazards running_copy::` copies a whole cluster. It has the copy's controller, its host, the shared storage, and remainder 2.

A copy's revocations have a test there too. Relays, pulls, probes and clients' datagrams go only by the routes, and another test there requires that a copy's never name a host of the original's.

## Cost

A node's hello has 16 more bytes. The registry has a new record for each name and address that a node has had, which is never deleted. A node makes one more write as it starts, keeps one more watch, and lists
those records every 5 s. A host also lists the badges as it starts, and reads the marks before it renews one. A newly started node's first connection waits for up to 2 s at a node that has only just lost the registry.
A node that has met a copy, and then loses the registry, refuses nodes that start later until it has the registry again.

## What failed on the way

At first, hosts that ran for a few seconds on a stale registry went on renewing the badge, and then refused the storage once the newest registry had been put back.
`operators stale_registry::` showed it. A host now checks the registry against what log servers have told it before each renewal.

The exchange of revoked tokens named no boot while a process had yet to register, and so was let in. It now waits for that.

Two smaller fixes were rejected on paper. Callers could name their registry's address, but one cluster's nodes may reach it by different addresses. A log server could check a fence's epoch
against its own registry, but that puts a read into every fence, and leaves appends, truncations and orders as they were.

## Attempt to break it

None yet.
