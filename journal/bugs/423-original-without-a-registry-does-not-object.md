# Bug 423: a running cluster without its registry does not object to a copy

This bug is **open**, and no fix has been tried. It can lose acknowledged events. An independent test of zones and copies found it, on real processes.

## How it shows

The original takes writes while its etcd is down. A copy is given the original's storage, and an operator claims that for it. Nothing objects, and the copy deletes the original's objects.

## Cause

`answer_challenge` (`host/storage_identity/badge/challenge.rs`) lists the registry's hosts before it objects. Without the registry it says nothing, and silence counts as consent.

## A fix to try

Such a host cannot simply object, since that would stop its own cluster's hosts as they start. It could write its own boot to a third slot.
A challenger whose registry lacks that host is then opposed, and a claim waits for as long as any host writes there.

## Test

`an_original_that_has_lost_its_registry_still_keeps_a_copy_from_claiming_its_storage` is expected to fail.
