# Bug 1721: `status` called a zone spare though the other zones' nodes lacked etcd

This bug is **fixed**.

## How it showed

The hosts of two zones were cut off from the registry. `status` said that the third zone's loss would be survived, though no host could then have taken a container over.

## Cause

The leader probed the members of etcd itself, and took its own view for everyone's.

## Fix

Hosts and standbys tell the leader which members they are connected to. One counts only if it has the registry, and one of those members serves outside the zone (`leader/zone_status.rs`).
Log servers need no registry to let a takeover go on, so they count without it. [Their lack is shown](1724-log-server-without-etcd.md) all the same.

Having each node probe the members would be fresher. But among 80 hosts each status would cost etcd 500 requests, just when there is trouble.

## Tests

`a_zone_is_not_called_spare_while_the_nodes_of_the_others_lack_the_registry` and `a_zone_that_is_called_spare_while_the_other_log_servers_lack_the_registry_can_be_lost`.
The simulator's registry has one member, so the rule for several has a unit test: `a_node_keeps_the_registry_only_by_a_member_that_serves_outside_the_lost_zone`.

## What is left

A connection that falls silent is given up after 15 s at most, and counts until then. Two followers of etcd that cannot reach each other look sound while their leader runs.
