# Bug 1242: a late copy of a drain undoes `undrain --direct`

An independent test of the ledger found it, on real processes. It came with the fix of bug 541.

## How it showed

A log server was drained, and then undrained with `--direct`. A proxy delivered a copy of the finished drain, and the server was drained again.

## Cause

A copy may finish its request until the controller has admitted a later one about the node. A direct undrain writes only the registry, so the controller knew of none.

## Fix

A copy may set the flag only while the server's record has the revision that the drain began with. The controller logged that at first. Since [bug 1243](1243-abandoned-drain-undoes-a-direct-undrain.md), the drain carries it.
Logging that the drain had finished was rejected unbuilt, since a drain that calls for `--direct` may have left the controller's log without a quorum.

## Test

`a_copy_of_a_drain_does_not_undo_a_direct_undrain`, and the mutant `drain-ignores-a-direct-undrain`.

## Cost

A drain that is interrupted before it sets the flag must be run again if the server restarts meanwhile, or if it passes through a node of 0.2.0.
