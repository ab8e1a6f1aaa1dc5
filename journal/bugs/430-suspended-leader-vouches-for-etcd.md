# Bug 430: a leader of etcd that was suspended vouches for it

This bug is **fixed**. It lost acknowledged events. An independent test of the ledger's durability found it, on real processes.

## How it showed

The machine of etcd's leader was suspended while the cluster was idle. The other two elected a leader, acknowledged 40 events, and lost power.
One returned with a disk from just before the pause, as the first machine woke. Reads succeeded without the 40 events, and writes went on.

## Cause

The fix of [bug 421](421-one-member-vouches-for-etcd.md) took one connection's unchanged term as proof that etcd had held no election (`is_vouched_for_by` in `registry/etcd/members.rs`).
But the old disk had forgotten the election, so the leader went on in its old term. In the model, no disk could forget an election.

## Fix

etcd is known to have forgotten nothing only if connections to most members have lasted. Terms no longer count, in the code or in the model.

## Tests

`a_leader_of_etcd_does_not_vouch_for_followers_that_have_restarted_in_its_term` runs on a real etcd.

## Cost

A takeover has no witness once half of etcd's members have restarted or gone since the owner's last word, even with no election. It never has one if `--registry` names only a minority of the members.
It must then hear from every log server, or from all but one if no other has restarted. Each check of the registry reads from every member.

## What is left

From reading: the list of members is read again only on a new connection or after an election, so "most" can be counted by a list from before etcd grew.
