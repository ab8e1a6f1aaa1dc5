# 314: A claim of the storage could be granted, and have no effect

Seed 71011458 of the `restore` storm found it. Nothing was lost, but objects stayed held.

The registry restarted at 84.7 s, the claim was made about a second later, and the leader granted it at 96.1 s. The host still held every old object at 240 s.

## Cause

A grant holds only in the leader's session with the registry, which was noted before the host's challenge of 10 s. If that session had ended meanwhile, the leader still took the claim to be done.

## Fix

After a grant, the leader looks at the claim again in each new session, as a new leader would. It counts only if objects are still held and the log servers that it names still run.

## Test

`a_claim_counts_though_the_registry_restarts_during_its_challenge` failed before.
