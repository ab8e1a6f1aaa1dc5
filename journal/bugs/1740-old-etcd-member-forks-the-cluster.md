# Bug 1740: one member of etcd with an old disk forked the cluster

This bug is **fixed**. It lost acknowledged events. An independent test of the registry found it, on real processes.

## How it showed

Two machines of five were suspended, one with a member of etcd, while the others moved a log and acknowledged 40 events. A second member restarted on an old folder, and made a quorum with the first. The third followed their leader, but answered from its own data.
A read then succeeded without the 40 events, and both sides acknowledged writes to one stream.

## Cause

A takeover trusted the registry if connections to most of its members had lasted, and two of three had.

## Fix

[Keepers](../keepers.md) hold each log's record by majority, and the registry only has a copy. The two sides may still refuse each other's registry, which stops the cluster and loses nothing.

## Tests

`a_ledgers_quorum_does_not_go_on_with_a_member_of_the_registry_that_has_diverged`, and `a_log_has_one_history_through_storms_in_which_members_of_the_registry_diverge`.
