# Bug 1453: a zone's loss is called survivable though no takeover would have a witness

This bug is **fixed**. It stopped writes, and lost nothing. An independent test of disks, drains and zones found it, on real processes.

## How it showed

A member of etcd was replaced at a new address, and only the controllers were restarted with that. `status` called each zone's loss survivable. When another zone failed, takeovers waited for proof of where their logs end.
A plain restart of a member opened the same gap for a few seconds.

## Cause

A takeover needs a log server whose own connections to most of etcd's members have lasted. Nodes connected only to the members in their `--registry`, and the status went by the leader's connections.

## Fix

- **Takeovers no longer wait after a replacement.** A process also connects to any member that etcd lists and it was not told of (`registry/etcd/routing.rs`). It takes such addresses only from a member that it reaches under that one's advertised name.
- **The status asks the log servers.** Each log needs one outside the zone with so many connections, from before its owner's last word, that most of etcd would be left (`Lack::Witness`). Their answers had those already, so no format changes.

Counting alone failed with the embedded registry, whose restart a log server may not have noticed yet. There the status compares with the present incarnation.

For a few seconds after a member's restart, a second member's loss must still stop takeovers, since [the two could have lost writes](421-one-member-vouches-for-etcd.md). The status now says no for that time.

## Tests

On a real etcd, `a_member_that_has_replaced_another_at_a_new_address_vouches_for_etcd_with_the_leader` and `members_that_a_process_was_not_told_of_serve_it_and_vouch_for_etcd`.
`no_zone_is_called_spare_until_a_takeover_would_have_a_witness_again` has the status, in the simulator. [One older test](../changed-tests/unnamed-members.md) counts one more member.

`nothing_is_lost_or_stopped_in_storms_that_take_whatever_the_cluster_can_spare` draws hung disks, failures, breaks, distance, drains and removals. It wipes a disk when the cluster is called whole, and takes a zone at the status's first yes.

## Cost

While a member is missing, each process asks one member for the list every 3 s. The status can say no of a zone with one log server, whose loss a takeover might survive without a witness.
