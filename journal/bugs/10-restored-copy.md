# Bug 10: a restored copy of a cluster took over the original's hosts

## How it showed

A backup of a stopped cluster was restored beside the original, with its own registry, log servers and storage, and other names for its hosts.
The copy's controller enrolled the original's hosts, and they obeyed it. Deleting a stream in the copy deleted it in the original.

## Cause

A connection checked only the cluster's id, which a copy shares. The copy's registry has the original's addresses, and they were trusted.

## Fix

The registry already names each host's and log server's boot, and now also that of each log's owner. A node that calls another names that
boot in its hello, and any other boot turns it away before it reads a call. The original has restarted since the backup, so none of its
nodes answers the copy. One rule covers all the ways in which the copy could reach it:

- A controller's reports, assignments and orders to hosts.
- A host's forwarding of clients' calls to the leader, and a standby's following it.
- Fences, surveys, reads and writes to log servers. A fence stopped the original's owner, and a survey could truncate its log.

Hosts relay to each other, and send clients on, by the addresses in their assignment. So a host gets its first assignment only once the leader
has heard from every host in it, or has declared it down.

This does not cover a copy that is made from snapshots of a running cluster whose nodes have not restarted since. That is [bug 74](74-copy-of-a-running-cluster.md).

## Tests

- `cargo test -p anabranch-cli --test cli operators::restored_copy::`, which now also has the original's leader at the address that the backup names.
- `cargo test -p anabranch-sim --test sim log_hazards::restored_copy::`

The three that are not controls fail without the fix.

## Cost

The hello, `Report` and the registry's `Owner` changed. A node that cannot read the registry cannot reach a host or log server that has
restarted, until it can again. After a restart of everything in which a host stays away, the others begin only once that one has been
declared down, which takes about a second.

## What failed on the way

A hello with the longest heartbeat interval and no cluster was at first taken to name boot 0, and turned away. An id of 0 now always means anyone.

## Attempt to break it

An independent review showed that a copy of a running cluster still fences the original: [bug 74](74-copy-of-a-running-cluster.md), which has since been fixed. The rest it only read.
The calls that still name no boot are relays, which follow the assignment, and questions that change nothing. A node that lacks the registry loses no appends by this fix,
since a log server that has restarted already refused appends to its old ledgers. The wait for a first assignment ends on a full log too, since a container without an owner lets placements into the reserve.

It checked the change to the helper in `operators/restored_copy.rs`. The older tests start the same nodes in the same order and assert the same. They only wait once more for the cluster to settle.
