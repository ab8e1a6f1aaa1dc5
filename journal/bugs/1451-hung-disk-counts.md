# Bugs 1451 and 1452: a log server whose disk hangs counts towards a quorum

Both are **fixed**. They stopped writes, and lost nothing. An independent test of disks, drains and zones found them, on real processes.

## How they showed

- **1451.** One disk of three hung. The drain of a sound server was accepted, and writes stopped.
- **1452.** One zone's only log disk hung. In about one look in six, `status` called another zone's loss survivable. Writes stopped when that zone failed.

## Cause

Both counted every server that answered a survey, and a server answers from memory.

## Fix

A survey that may lead to a copy being given up already checked the server's files. It now also waits for a fresh synced write, and for any write to the journal that is under way (`log-server/disk_check.rs`). It fails after a second.
The check before a drain or removal, the zones' status and the census all use that survey.

The zones' status now asks each open ledger's members, where it took them on trust. It leaves out one that has restarted or is draining, since neither can take the log's next entry.

That alone made `what_a_stuck_server_lacks_is_copied_to_a_spare` fail. An idle log went back to the hung disk once its time was served, and the census had been calling that whole.
An owner now prefers any spare to a server that has failed it, until that one's disk has passed the same check.

## Tests

`a_drain_does_not_count_on_a_server_whose_disk_hangs` and `no_zone_is_called_spare_on_the_strength_of_a_disk_that_hangs`, each with a busy cluster and an idle one.

## Cost

In a cluster with zones, each status makes one call for each copy of each log, and takes a second longer while a disk hangs. Surveys that reach a server together share a write of one block.
A disk that takes over a second to sync does not count. A server that still runs 0.2.0 makes no such check.
If a disk hangs under an idle log, `node wait` names it, and waits until the log is written to or the server is drained.
