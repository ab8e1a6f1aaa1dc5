# Bug 422: a disk from another history replaces acknowledged events

This bug is **fixed**. It lost acknowledged events in silence. An independent test of zones and copies found it, on real processes.

## How it showed

A cluster was put back to a snapshot, and later one log server started on its disk from before that. A copy's disk did the same.
The host beside it replayed the other history's events in place of 40 acknowledged ones, and the cluster called itself whole.

## Cause

Ledgers and marks were known only by counters, and two histories count on from a snapshot in the same way. Each check passed once this history had come as far as the other.

## Fix

- **A ledger's number is its own.** An owner counts its ledgers from a random one of 2^30 starts (`ledger/ownership.rs`). Every read, fence, survey and stored entry already names the number, so no format changes, and it holds before an upgrade is finalised.
- **A mark names its boot.** The disk keeps the boot that made its last mark, and the registry keeps each boot's last mark (`registry/mark_history.rs`). A server whose mark is not in that history stops before it writes anything.
  That also refuses an original's disk on its copy's registry, where both have the same boot and the same ledger.
- **A disk without a usable mark** is refused if it has a ledger whose number is far from those that the registry has of the same epoch.

Dropping the foreign entries at a start was rejected, since the registry may be the copy's, and the entries the original's.

## Tests

`other_histories` in the simulator's `log_hazards` has each case, a control and storms. All but the control failed before the fix.

## Cost

A start makes two more reads of the registry and one more write. The registry has a new kind of record, and the file `mark` has twelve more bytes, which release 0.2.0 ignores.
An old copy of a server's own disk can be refused too, if it was made under 0.2.0 or over 1,024 starts ago. The server then needs an empty folder.

## What is left

Two histories that both ran only under 0.2.0 share their ledgers' numbers, and are told apart only by the boots on the disk and the number of its mark.
A disk that ran for under a second in the other history, or has lost its mark, may join if the registry has no ledger of the same epoch, and about once in 500 times otherwise. It is then changed, but its foreign ledgers are not read.
