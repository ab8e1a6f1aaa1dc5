# Bug 323: an index that was changed behind its checksum makes the command panic

**Open.** It loses nothing.

## How it showed

The fuzz target `backups` found it within 100 inputs of its first guided run. If a backup's catalog gives a name to a stream that it lacks, `Catalog::decode` panics. So would any command that reads that backup.

## Cause

A catalog holds the controller's own types, which assert their invariants and do not check them. Damage by accident fails the index's checksum first, and is reported. So this needs someone who has changed the file and computed its checksum again.

## What a fix needs

Decoding should check that names, streams, segments and bases refer to each other. It was found after the release's code was frozen. Until then `make fuzz` runs that target last, since it stops at the first failure.

## Test

`an_index_that_was_changed_behind_its_checksum_causes_no_panic`, which is expected to fail.
