# Bug 1456: a drain hides that a log server was declared lost

This bug is **fixed**. It lost an acknowledged entry in the simulator. An independent test of disks suspected it from reading, and it has not been tried on real processes.

## How it showed

Two of five servers were declared lost, and then undrained. They returned while the others were cut off, and acknowledged entries. The registry then lost that time, and a takeover went on without the last entry.

## Cause

Since [bug 431](431-lapsed-declaration-comes-back.md), a server that was declared lost since its last start needs a witness of its return. The revision of its record stood for that start, but a drain or an undrain writes the record too.

## Fix

It compares marks instead: the declaration's, and the last one from before the registered boot (`is_declared_since_its_start` in `log-server/join.rs`).
A takeover makes the same use of revisions, but there a drain can only make it doubt a declaration needlessly.

## Tests and cost

`two_declared_servers_do_not_return_unseen_after_an_undrain` shows it. A server that has ever been declared lost makes one more read as it starts.

The same test suspected that a lapsed declaration would lose entries if that disk later failed. `a_declaration_that_has_lapsed_loses_nothing_when_the_disk_is_lost_after_all` passed without any fix.
