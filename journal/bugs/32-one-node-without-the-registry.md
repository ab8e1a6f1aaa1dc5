# Bug 32: one node that cannot reach the registry fills the logs

## How it showed

A host or the leader lost only its link to the registry. It went on serving, could not truncate its log, and so filled the log servers for everyone.

## Cause

Nothing reported that an owner lacked the registry, except during a takeover.

## Fix

Every owner already follows the list of log servers in the registry, and now notes when that fails. A host reports it, and its containers go to a successor once the host has lacked the registry for 5 s and the successor has had it for as long. A leader tells its standbys, and one claims the log once it has had the registry for 5 s and it reaches some host. So an outage of the registry for all moves nothing, even as it ends.

## Tests

- `writes_go_on_when_one_host_alone_cannot_reach_the_registry`
- `writes_go_on_when_the_leader_alone_cannot_reach_the_registry`
- `writes_go_on_when_the_leader_reaches_neither_the_registry_nor_its_standbys`
- `one_host_that_cannot_reach_the_registry_does_not_stop_the_cluster`
- `a_leader_that_cannot_reach_the_registry_does_not_stop_the_cluster`
- `an_outage_of_the_registry_moves_no_container_and_deposes_no_leader`

## Cost

`HostReport` has a new field, and `Standing` a new case. A standby that has no link to the leader asks for the status through the hosts every 5 s.

## What failed on the way

Reporting a write to the registry that waits was rejected. A registry that can be read and not written would then take containers from owners that serve, for successors that cannot claim them. So a node that alone can read the registry and not write to it is not noticed.

## Attempt to break it

An independent check broke it with `anabranch-audit scenarios leader-without-registry --security off --seed 4`, in which all packets between the leader and a real etcd are dropped. No standby took over,
and writers were still stalled 150 s later. Before it claimed, a standby waited for the leader to answer a question through a host. That takes a write to the leader's log, which was full by then.
The simulator showed the same stall on a log with room, at seed 5085, where the two had no host in common.

A standby now needs only an answer from a host. These tests were added:

- `a_leader_that_lacks_the_registry_is_replaced_though_its_log_is_full`, and three more in its file, for a leader that its standbys cannot hear, and for a host without the registry or storage
- `a_leader_without_the_registry_gives_way_to_a_standby_with_which_it_shares_no_host`

A node that can read the registry and not write to it still filled the logs. That was [bug 77](77-read-only-link-to-the-registry.md).

With this change the scenario passed on real processes at seeds 4 and 6, both with `--security off`.
