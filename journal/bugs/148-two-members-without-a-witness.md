# Bug 148: without a witness, a ledger of two members waits for one lost log server

This is fixed. It lost nothing. It came from the fixes of [bug 73](73-no-witness.md).

## How it showed

Seed 51001607 of `work_goes_on_whenever_a_working_set_is_left` acknowledged no write for ten minutes. The registry's answers were 738 ms late. The leader lost its link to one log server of three, and rolled to the other two.
One of those was then lost. The standby that took over reached both servers that were left, and waited for good for the third. Progress is promised with a quorum.
In all it stalled 3 of 11,600 [fresh seeds](../fresh-seeds.md), each with a registry that was over half a second late.

## Cause

A takeover had a witness only if some log server had kept reading the registry, with no gap over two seconds, since the ledger was last known to be open. An outage makes such a gap, and so can a registry that is only slow.
Without a witness, it must hear from a quorum of the ledger's own members (`await_enough_servers`, in [witnesses](../../crates/ledger/src/witnesses.rs)). A ledger that was opened on two servers then needs both.

An independent check later met it in a whole cluster. It lost the zone with etcd's leader, and two log servers with it. The election made the gap, and writes stopped until an operator acted, in 5 runs of 12, and in 3 of 3 with a longer election.

## Fix

The rule of two seconds is gone. All that it added to incarnations was a defence against a registry that is set back while it runs, and [incarnations now end then too](../quiet-registry.md#a-witness-with-no-clock).

A takeover still has no witness if *every* member of etcd has restarted, or lost its connections to the ledger's surviving servers, since the owner's last word. No node can tell that from a restore.

## Tests

`a_ledger_of_two_members_is_taken_over_without_one_of_them_after_an_outage_of_the_registry`, in `control`, has lost its mark and is otherwise unchanged.
`a_takeover_needs_no_operator_after_a_pause_of_the_registry_in_which_two_log_servers_are_lost`, in `log_hazards`, has the zone's form.
