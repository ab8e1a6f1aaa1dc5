# Bug 1980: appends wait though their owner has a quorum

It was a stall, and lost nothing. An independent test of the promises found it.

## How it showed

A host and two of its log's three servers lost all other nodes, and the client reached everyone. Appends to that host's container waited for as long as the partition lasted.

## Cause

The leader declared the host down, took it out of the routes, and gave the container to a host that could reach only one copy. The old owner could still have acknowledged appends, but no client sent it any.

## Fix

A container whose owner is only silent moves once a successor has replayed its log. Until then the routes go on naming that owner, as a *stranded owner*.
After 5 s another host tries all the same, since only a takeover tells the operator which servers are awaited, or goes on without those that have been declared lost. The routes change only once it serves.

## What is left

That takeover fences the servers that it reaches. If the old owner reaches one of them too, it learns that it has been replaced, and stops.

## Test

`an_owner_that_is_cut_off_with_a_quorum_of_its_log_goes_on_serving`, and `clients_keep_to_an_owner_that_is_only_silent_until_another_host_serves`.
