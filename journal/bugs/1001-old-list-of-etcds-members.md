# Bug 1001: after a member of etcd is replaced, a zone's loss needs an operator

This bug is **fixed**. It stopped writes, and lost nothing. An independent test of the ledger found it, on real processes.

## How it showed

A follower of etcd was replaced as the runbook says, and the cluster was called whole. The other follower's zone then failed, and its containers' takeovers waited for proof of where their logs end.

## Cause

Since [bug 421](421-one-member-vouches-for-etcd.md), only most of etcd's members can vouch for it. A process read the list of members again only after an election, so its list lacked the new member's id.

## Fix

It also reads the lists again when a connection to a member ends, and while two members' lists differ (`recount_after_changes` in `registry/etcd/routing.rs`). A read that fails is now repeated.

## Test

`a_member_that_has_replaced_another_vouches_for_etcd_with_the_leader`, on a real etcd.

## Cost

Each process asks each member once when another member stops. While the lists differ, or a member does not answer that question, it asks every 3 s.
