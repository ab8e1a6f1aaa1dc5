# Bug 77: one node that can read the registry and not write to it fills the logs

## How it showed

In the simulator, every write to the registry by one host, or by the leader, was lost, while its reads were answered. It could not truncate its log, and every writer stalled for good.

## Cause

The fix of [bug 32](32-one-node-without-the-registry.md) judged a node by its reads of the registry.

## Fix

A node whose write has gone unanswered for a while writes a record of no importance, a *write probe*. If that takes over 2 s, the node counts as lacking the registry until the probe is answered, and the rules of bug 32 relieve it.
The probe is padded to fill a packet, since a network that drops only large packets lets reads through and stops writes.

A successor is ready only once it has written such a record, and a standby writes one before it challenges a leader that lacks the registry. So a registry that takes no one's writes moves nothing.
A standby that has no link to the leader reads the leader's trouble from the status. A container no longer goes home to a host that lacks the registry, from which it was at once moved again.

## Tests

In `cargo test --workspace --test sim control::`:

- `a_host_that_can_read_the_registry_and_not_write_to_it_is_relieved`
- `a_leader_that_can_read_the_registry_and_not_write_to_it_is_replaced`
- `a_leader_that_cannot_write_to_the_registry_is_replaced_by_standbys_that_cannot_hear_it`
- `the_only_host_and_the_only_controller_that_can_write_to_the_registry_are_found`
- `nothing_moves_while_the_registry_takes_no_ones_writes`

The first two failed before the fix. The others were written with it.

On real processes, `anabranch-audit scenarios host-cannot-write-registry leader-cannot-write-registry --security off --seed 7701` passed both, with about 500,000 events each.

## Cost

The registry has a new kind of record, of 2 KB for each host or controller that has made a probe. It stays when the node is removed. `Status` has a new field.
A successor makes one more read and one write in the registry, while it replays the log.

## What failed on the way

Nothing. A gap remains: the container of a host that is down goes to another without any proof. If the registry takes no one's writes then, it waits for the registry, even if its host returns.

## Attempt to break it

An independent review only read it, and found nothing.

A second review ran 36 seeds in which a host, the leader, or the leader and two hosts lost their writes or their larger packets to the registry, while they or a log server restarted. Three times the budget was written within 15 s in each.
