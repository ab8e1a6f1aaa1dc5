# 323: An index that was changed behind its checksum made the command panic

**Fixed.** The fuzz target `backups` found it.

## How it showed

If a backup's catalog gave a name to a stream that it lacked, every command that read the backup panicked. Damage by accident fails the checksum first, so this took someone who had computed that again.

## Cause

A catalog holds the controller's own types, which assert their invariants.

## Fix

Decoding checks that names, streams, segments and bases refer to each other. `verify` and `restore` go on to build a whole cluster's state, which depends on the backup alone. Any invariant that breaks there is reported as damage.

## Tests

`an_index_that_was_changed_behind_its_checksum_causes_no_panic`, which now also verifies each changed index, and changes three bits of each byte in turn.

## Cost

One pass over the segments for each catalog. An index that is made to claim billions of objects can still use up a command's memory.
