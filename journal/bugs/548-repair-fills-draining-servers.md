# Bug 548: a slow disk holds up its own drain

An independent test of log disks found it, on real processes.

## How it showed

Draining a server with a slow disk took over 60 s, against 8 s if it was dead.

## Cause

Repair filled a ledger's servers one after another, draining ones included, and members before stand-ins.

## Fix

It copies nothing to a draining server.

## Tests

`a_drain_does_not_wait_for_the_draining_servers_own_disk`, and the mutant `repair-fills-draining-servers`.

## Cost

None.
