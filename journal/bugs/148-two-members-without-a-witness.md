# Bug 148: without a witness, a ledger of two members waits for one lost log server

This bug is **open**. It loses nothing. It comes from the fixes of [bug 73](73-no-witness.md).

## How it showed

Seed 51001607 of `work_goes_on_whenever_a_working_set_is_left` acknowledged no write for ten minutes. The registry's answers were 738 ms late. The leader lost its link to one log server of three, and rolled to the other two.
One of those was then lost. The standby that took over reached both servers that were left, and waited for good for the third. Progress is promised with a quorum.
In all it stalled 3 of 11,600 [fresh seeds](../fresh-seeds.md), each with a registry that was over half a second late.

## Cause

A takeover has a witness only if some log server has kept reading the registry, with no gap over two seconds, since the ledger was last known to be open. An outage makes such a gap, and so can a registry that is only slow.
Without a witness, it must hear from a quorum of the ledger's own members (`await_enough_servers`, in [witnesses](../../crates/ledger/src/witnesses.rs)). A ledger that was opened on two servers then needs both.

## What to do

Bring the server back, or run `anabranch node declare-lost` for it. The status says so.

## Why it is not fixed

No fix was tried. The wait is what keeps a restored registry from losing acknowledged events, and there was no time left to show that a weaker rule is safe. The restarts of the registry, which witnesses now check too, might make the rule of two seconds needless.

## Tests

Expected to fail: `a_ledger_of_two_members_is_taken_over_without_one_of_them_after_an_outage_of_the_registry`, in `control`.
