# Bugs 424 and 425: a host that is started on a copy's registry takes the original's writes

Both are **fixed**. An independent test of suspected bugs showed it on real processes, from the last section of [bug 235](235-a-host-writes-to-a-copys-log-servers.md).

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

The host still joined a copy that had started no host or controller under one of the original's names, or if it could not reach the original.

A running host now keeps a record of its log servers' addresses and folders (`registry/known_servers.rs`), which a copy inherits. When it starts again under the same name and address, it writes a nonce, and serves only once one of those servers has found that.
It refuses to start if one of them has another registry, or if this registry lists none of them in its place. While they are all silent, it waits.

A cluster whose log servers have all been moved while the host was stopped looks just like a copy. That needs an operator's word, `--accept-moved-log-servers`, which `anabranch up` always gives.

`a_host_does_not_start_on_the_registry_of_a_copy_that_has_no_nodes_yet` was expected to fail, and passes. `a_host_does_not_start_on_the_registry_of_a_copy_though_no_host_or_controller_objects` has the other case.

A host's restart makes one more write to the registry, and asks up to five log servers, each of which makes one read. A host that restarts while it reaches no log server no longer passes requests on meanwhile. Each host writes its record when a log server comes, goes or moves.

Release 0.2.0 made no such record, so a copy from its time has only the two checks above. So has a host that joined the original after the snapshot, which the copy cannot tell from a new host of its own.
