# Bug 2662: one full disk kept a cluster stopped after the upgrade from 0.3.0

This bug is **fixed**. An independent test found it. The server said that it was ready, but made its keeper's files only at its first write, and retried for ever in silence. The first set needs every server.

A start now makes the files, from the journal's free ones if it must. A server whose journal is then too small stays until the first set has been chosen. A keeper that waits for room says so. See [Fit keepers](../fit-keepers.md).

The test is `a_keeper_on_a_full_disk_makes_its_files_from_the_journals_free_ones`.
