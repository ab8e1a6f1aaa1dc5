# Bug 431: a declaration that has lapsed comes back with a stale registry

This bug is **fixed**. It lost acknowledged events. An independent test of the ledger's durability found it, on real processes.

## How it showed

The log server on m1 was declared lost. Then m3 went down, m1's server returned with its disk, and 40 events were acknowledged.
Both m1 and m2 lost power, m2 returned with an empty disk, and m3 returned with its own. Reads succeeded without the 40 events, and writes went on. Without the declaration, the cluster waits.

## Cause

A takeover that has no witness of the registry does not wait for a server that is declared lost (`await_enough_servers` in `ledger/witnesses.rs`).
It reads the declaration from the very registry whose age is in doubt, and that had lost the server's return.

## Fix

- Such a takeover believes a declaration only if it was made after every server that answers last started (`declared_before_a_start` in `ledger/lost_disk.rs`). The registry's revisions give the order, so no format changes.
- A declared server that starts again serves only once another has made a mark (`log-server/join.rs`). Otherwise two declared servers could return and make a quorum while all the others kept running, cut off.
  The model showed that this witness must not itself have been declared since its start.

## Fixes that failed

Doubting a declaration only beside an empty disk missed an old disk from the registry's own time, which looks like the right one.
Requiring two witnesses of a return would have left power cuts as they were. But a server that was only cut off returns without a start, and so without witnesses.

## Tests

`specs/src/absent_servers.rs` is the model, and loses entries without any one of these rules.
In the simulator's `forgetful_nodes`, `a_declaration_that_has_lapsed_does_not_come_back_beside_an_old_disk` was expected to fail, and passes. `two_declared_servers_do_not_return_unseen` has the second rule.

## Cost

Until a lost server is removed or replaced, each power cut needs its declaration again. [Two older tests](../changed-tests/absent-servers.md) required that it does not.

## What is not promised

Two servers that are both declared lost while they still run can later make a quorum unseen. If the registry then loses that time and both are away again, what only they have is given up. The model has that case.
No fix is possible. The takeover sees just what it would if both were really gone, and the declarations exist to let it go on then. [Known issues](../../docs/reference/promises.md#not-promised) has it.

A drain could hide a declaration from the second rule, which was [bug 1456](1456-drain-hides-a-declaration.md).
