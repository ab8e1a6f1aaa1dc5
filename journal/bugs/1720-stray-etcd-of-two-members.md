# Bug 1720: nodes wrote to a stray etcd once it had two members

This bug is **fixed**. It broke promise S22.

## How it showed

One member of three was restarted with `--force-new-cluster`, and given a second member. While the other two were frozen, a running process read the stray's value for a key.

## Cause

A running process has to follow its cluster while members are replaced. So the fix of [bug 170](170-stray-etcd-member.md) let it accept any cluster that had the right id and more than one member. A forced cluster keeps the id.

## Fix

The registry is the cluster that has most of the members which the process knows of (`etcd/identity.rs`). At its start those are the named addresses, and from then on the voters that the member in use lists. A new member at a former one's address stands for it.
etcd changes one member at a time, so a process that sees the steps follows them. A connection that has been admitted stays so, since a member can leave its cluster only by a restart. That covers steps which come too quickly to be seen.

| option | why not |
| --- | --- |
| Require most of the named addresses for ever | Two replacements at new addresses would stop every running node |
| Accept most of the named addresses as well as most of the known members | Two members that were removed, and start again on old disks, would take a process back |

## Tests

`a_forced_cluster_that_has_been_given_a_second_member_is_never_used`, on a real etcd, and the unit tests of `identity.rs`.

## Cost, and what is left

A process that is cut off while most members are replaced at new addresses must be restarted. So must one whose cluster goes from two members to one, or is forced to one.
A stray that holds most of the members' addresses is still taken for the registry, since that is how etcd is rebuilt. The log servers then judge whether it is stale.
