# Bugs 424 and 425: a host that is started on a copy's registry takes the original's writes

Bug 424 is **fixed**, and bug 425, which is what remains of it, is **open**. An independent test of suspected bugs showed it on real processes, from the last section of [bug 235](235-a-host-writes-to-a-copys-log-servers.md).

## How it showed

A copy of a cluster ran beside its original. One of the original's hosts was restarted at its own address, with the copy's registry. It acknowledged a write that only the copy got.

## Cause

A host has no disk, so it belongs to whichever registry it is given. It took its name from the copy's running host without a word.

## Fix

A host refuses to start while a host of its name runs at another address on the same registry (`host/twin.rs`), as a log server does.
It calls that host with its own new boot, which only a node of the same registry admits. So a copy's first hosts still start, though their registry names the original's.

Refusing writes in a copy until it is claimed was rejected. It does nothing once the copy is claimed, and it would stop a cluster whose log disks have only been moved.

## Test and cost

`an_originals_host_does_not_start_on_the_registry_of_a_running_copy` shows it.
A host that starts at a new address waits for up to one `rpc_timeout` if its old one is silent. A replacement can no longer take the name of a host that is still running.

## Bug 425: the copy has no running host of that name

The host then joins the copy. Its registry looks just as it would if the cluster had been moved and this host had stayed.
It could call every address that the registry has ever listed, and stop if a node there admits its last boot but not its new one. That has not been tried, and would make each start wait for dead addresses.
`an_originals_host_does_not_start_on_the_registry_of_a_copy_that_lacks_its_namesake` is expected to fail.
