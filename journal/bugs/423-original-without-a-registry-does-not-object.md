# Bug 423: a running cluster without its registry does not object to a copy

This bug is **fixed**. It lost acknowledged events. An independent test of zones and copies found it, on real processes.

## How it showed

The original took writes while its etcd was down. A copy was given the original's storage, and an operator claimed that for it. Nothing objected, and the copy deleted the original's objects.

## Cause

`answer_challenge` (`host/storage_identity/badge/challenge.rs`) lists the registry's hosts before it objects. Without the registry it said nothing, and silence counts as consent.

## Fix

A host that finds an unknown challenger, and gets no list within two seconds, writes a random number to a third slot, the *doubt*. No challenge passes during which that has changed.
A claim is then cancelled. A host that starts after a break puts nothing, and asks again.

Objecting outright was rejected, since a host that is cut off from the registry would stop its own cluster's hosts as they start.
Naming the objector does not help, because a copy's registry lists the original's hosts too.

## Test

`an_original_that_has_lost_its_registry_still_keeps_a_copy_from_claiming_its_storage` failed before the fix.

## Cost

A challenge makes two more reads of storage. A cluster's own host that has lost the registry, but not the storage, can cancel a claim, and hold up the first puts after a break, until it is mended or stopped.
Hosts of release 0.2.0 neither write the doubt nor read it.
