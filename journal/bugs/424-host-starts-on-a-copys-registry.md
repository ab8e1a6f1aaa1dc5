# Bugs 424 and 425: a host that is started on a copy's registry takes the original's writes

Bug 424 is **fixed**, and bug 425, which is what remains of it, is **open**. An independent test of suspected bugs showed it on real processes, from the last section of [bug 235](235-a-host-writes-to-a-copys-log-servers.md).

## How it showed

A copy of a cluster ran beside its original. One of the original's hosts was restarted at its own address, with the copy's registry. It acknowledged a write that only the copy got.

## Cause

A host has no disk, so it belongs to whichever registry it is given.

## Fix

A node answers only boots that its own registry lists, so a call shows which registry it has. A host refuses to start in two cases (`host/wrong_registry.rs`):

- A host of its name runs at another address, and admits its new boot. A copy's first hosts still start, since the original's deny them.
- A node runs at an address that this registry has left, and denies the new boot, but admits the last one at this host's address. That is the original.

A host that refuses takes its boot off the list again, or a supervisor's second try would succeed.

The first case alone was tried first, and missed the reported fault, in which the copy had fewer hosts.
Refusing writes in a copy until it is claimed was rejected. It does nothing once the copy is claimed, and it would stop a cluster whose log disks have only been moved.
The second case at first took the address of a node that was only starting for one that had been left. In seed 118 of `redelivery`, one delayed probe then stopped a sound host. An address now counts as left only if its name has started elsewhere later.

## Tests and cost

`a_host_does_not_start_on_the_registry_of_a_copy_in_which_its_namesake_runs` and `a_host_does_not_start_on_the_registry_of_a_copy_while_its_own_cluster_runs` show it.
The test that found the bug gives no verdict in about one run of fifteen, when it asks for the status of a host that is about to refuse, and waits a minute for that.

A host's restart makes six more reads of the registry. It calls no one unless a node has changed its address since its last start, and then it waits a few seconds if the old address is silent.
A replacement can no longer take the name of a host that is still running. Nor can a running original hand a host to its copy under the same name and address.

## Bug 425: one of the two clusters is not there to ask

The host still joins the copy if that has started no host or controller under one of the original's names. The original's nodes deny it then too, but so would its own cluster's if they had lost the registry.
It also joins if it has no running namesake and cannot reach the original. That looks just like a cluster that has been moved while this host stayed.
`a_host_does_not_start_on_the_registry_of_a_copy_that_has_no_nodes_yet` is expected to fail.
