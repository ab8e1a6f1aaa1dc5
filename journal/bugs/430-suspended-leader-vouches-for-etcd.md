# Bug 430: a leader of etcd that was suspended vouches for it

This bug is **open**. It loses acknowledged events. An independent test of the ledger's durability found it, on real processes.

## How it showed

The machine of etcd's leader was suspended while the cluster was idle. The other two elected a leader, acknowledged 40 events, and lost power.
One returned with a disk from just before the pause, as the first machine woke. Reads succeeded without the 40 events, and writes went on.

## Cause

The fix of [bug 421](421-one-member-vouches-for-etcd.md) took one connection's unchanged term as proof that etcd had held no election (`is_vouched_for_by` in `registry/etcd/members.rs`).
But the old disk had forgotten the election, so the leader went on in its old term. In the model, no disk could forget an election.
