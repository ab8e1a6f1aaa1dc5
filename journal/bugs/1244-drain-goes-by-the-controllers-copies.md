# Bug 1244: a drain can leave the hosts' logs without a quorum

An independent test of the ledger suspected it from reading, and the simulator showed it.

## How it showed

Hosts had `--copies 5`, and controllers the default of 3. The drain of a third log server of five was accepted, which left the hosts' logs two servers for a quorum of three.

## Cause

The check before a drain went by the controller's own setting.

## Fix

It goes by the most copies that any log's open ledger has.

## Test

`a_drain_is_refused_if_it_leaves_no_quorum_to_hosts_with_more_copies_than_the_controllers`, and the mutant `drain-goes-by-the-fewest-copies`.

## Cost

One listing of the logs' records before a drain or a removal.
