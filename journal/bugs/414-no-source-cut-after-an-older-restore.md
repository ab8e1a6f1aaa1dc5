# Bug 414: no `source_cut` for a cluster that release 0.2.0 restored

**How it showed.** In an independent test of upgrades and restores, `restore --json` was refused once that backup was pruned. 0.2.0's gave the cut.

**Cause.** The fix of bug 721 derives the cluster's id from the location. 0.2.0 also mixed a 32-bit checksum of its flags into that.

**Fix.** Only the id's upper half is compared.

**Test.** `a_restore_by_the_last_release_can_be_repeated_once_its_backup_is_pruned`.

**Cost.** Another location passes for the right one once in 2^32 times.
