# Bug 421: one member of etcd that kept running vouches for all

This bug is **fixed**. It lost acknowledged events. An independent test of the ledger's copies found it, on real processes.

## How it showed

Two of five machines were cut off, and the other three went on and then lost power. One member of etcd returned empty, and made a quorum with the one that had been cut off.
The two machines took the logs over without 40 acknowledged events, though three log servers were silent.

## Cause

One unbroken connection to any member was taken as proof that etcd had not gone back. But a member that has lost its disk still votes, and can elect one that is behind.

## Fix

etcd is known to have forgotten nothing only if one connection has seen no new term, or if connections to most members have lasted (`is_vouched_for_by` in `registry/etcd/members.rs`).
One of those members then has each write. Members are counted by their ids in etcd's own list, which is read again after each election.

An unchanged term later proved to be no proof: see [bug 430](430-suspended-leader-vouches-for-etcd.md).

Ending the proof at every election was rejected, since the loss of the leader's zone would then need an operator.

## Tests

`specs/src/stale_registry.rs` finds the loss without the rule, and requires that a zone's loss is survived with it.
`one_member_of_etcd_does_not_vouch_for_a_leader_and_a_follower_that_have_restarted` runs on a real etcd. The simulator's registry has one member, so its storms lose a registry's writes only by a restore.

## Cost

After an election, each process asks each member once for the list of members, and a check of the registry reads from the other members too.
A takeover has no witness if, since the owner's last word, the leader has changed and half of the members have restarted or gone. Nor has it one after any election, if `--registry` names only a minority of the members.

## What is left

The model assumes that a running member which has a write never serves under a leader that lacks it. That has not been tested on etcd.
