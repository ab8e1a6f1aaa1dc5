# Bug 431: a declaration that has lapsed comes back with a stale registry

This bug is **open**, though the case that was found is fixed. It loses acknowledged events. An independent test of the ledger's durability found it, on real processes.

## How it showed

The log server on m1 was declared lost. Then m3 went down, m1's server returned with its disk, and 40 events were acknowledged.
Both m1 and m2 lost power, m2 returned with an empty disk, and m3 returned with its own. Reads succeeded without the 40 events, and writes went on. Without the declaration, the cluster waits.

## Cause

A takeover that has no witness of the registry does not wait for a server that is declared lost (`await_enough_servers` in `ledger/witnesses.rs`).
It reads the declaration from the very registry whose age is in doubt, and that had lost the server's return.

## Fix of the case that was found

If a member of the open ledger is known to have lost its disk, a declaration excuses a silent server only if it was made after that member last started (`declared_before_a_start` in `ledger/lost_disk.rs`).
The registry's revisions give the order, so no format changes. A declaration that is repeated is written again. Such a takeover reads two more lists from the registry at each try.

## A fix that was rejected

Doubting a declaration after any server's restart also covers old disks. But every power cut then needs an operator until the lost server is removed, and two older tests require that it does not:
`a_claim_counts_though_half_of_the_log_servers_are_gone` and `an_entry_of_a_roll_that_the_registry_never_took_is_kept_or_dropped_for_good`.

## What is left

An old disk from the registry's own time looks like the right one, so the declaration is still believed then.
From reading, it also is if the server that lost its disk is no member of the open ledger, or if two declared servers returned and made a quorum.

## Tests

`a_declaration_that_has_lapsed_does_not_come_back_beside_an_empty_disk` passes. `a_declaration_that_has_lapsed_does_not_come_back_beside_an_old_disk` is expected to fail.
