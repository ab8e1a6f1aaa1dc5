# Bug 1260: once etcd is lost and a node has stopped, acknowledged events cannot be got back

It is open. It has been known since [the rebuild of a registry](../rebuild.md) was taken out, and is now shown on real processes.

## How it showed

A cluster acknowledged 100 plain events and a commit of 100 more. Every node was killed, and the registry's folder was deleted. The log servers' disks and long-term storage were whole.
The nodes were started with an empty registry and `--accept-stale-registry`. `salvage` printed none of the 200 events.

With an old snapshot of etcd, `salvage` [takes each log to its newest state](543-salvage-goes-back.md). It still copies no group's position or state, and no named writer's numbers.
It also leaves out a commit that is decided but not yet merged, and exits with 0.

## Cause

Only the registry says which ledgers make up a log. A backup needs the leader and every container's owner, and none of them can take a log over without the registry.
A log server does not start while the registry holds no cluster, so without a snapshot nothing reads its disk.

## Test

`events_and_commits_are_got_back_after_every_node_has_stopped_and_the_registry_is_lost`, in `cli/tests/operators/salvage.rs`, is expected to fail.
