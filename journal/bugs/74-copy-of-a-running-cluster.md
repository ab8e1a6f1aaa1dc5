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

An independent review looked for new stalls in the simulator, on 8 seeds each with security off and on. Each restarted twelve nodes in turn, while another node was cut from the registry or up to 2.5 s away from it,
the registry was slow for all or had lost power, or the node had just restarted ten times. A write and a commit never took over 1.1 s, and no node of the cluster was refused.

It found that remainder 1 had become worse through [bug 73](73-no-witness.md). A host that had admitted a copy's leader in doubt later told the original's leader of it, and the original became read-only for good.
A host now remembers only leaders that its registry has listed: `a_copys_leader_that_a_host_has_admitted_in_doubt_does_not_make_the_original_read_only`.

**The same run loses events, and that is open.** The host takes that leader's assignment, and passes its routes on. They have a later epoch than the original's, so the original's writers go to the copy's host, which acknowledges their events.
That lasts after the copy's leader has gone and the host has the registry again: `a_host_that_has_lacked_the_registry_leads_no_writer_to_a_copy` is expected to fail.
Making the host forget the assignment's version when the connection ends was tried, and did not help. By reading, the routes' version also only rises, at hosts and in clients. Left to try: a host takes no assignment from a caller in doubt,
or none that names a host which it does not know, or it first asks a node that has the registry.
The argument under "What remains" does not cover this run, in which only one host lacks the registry, and can ask every other node.

It only read the rest. The calls that name no boot are probes, the status page's, and the survey of `node declare-lost`, and none changes anything. Clones with memory and renamed nodes were not run, and nothing of this was run on real processes.
A node that has refused one caller is strict until it restarts, however long ago the copy was stopped.
