# Bug 543: a salvage takes logs back in time

An independent test of the operator's tools found it, on real processes.

## How it showed

After a change of leader since etcd's snapshot, `salvage` printed none of a compacted stream and exited with 0. After a log server's restart, it stopped at an object that retention had deleted.
After a partition, it revived a record that the takeover had left out, and stopped at that record's object.

## Cause

A log was found again from its servers only if it had been truncated past its record. Otherwise it ended with the record's last ledger, though the servers had all the later ones. Storage and the other logs had not gone back with it.

## Fix

`rediscover` goes forward whenever the servers hold a later ledger than the record's. `salvage` also fails for a truncation that neither the controller's head nor its base explains.
Reading the newest base that containers have was rejected, since only the controller's log says that a base is whole.

## Tests

`logs_that_have_only_been_taken_over_since_the_backup_are_salvaged_whole`, `what_compaction_and_retention_have_dropped_is_no_gap_in_a_salvage`, and the mutant `salvage-goes-back`.

## Cost

The first takeover of a salvage reads the heads of the log's entries once more.
