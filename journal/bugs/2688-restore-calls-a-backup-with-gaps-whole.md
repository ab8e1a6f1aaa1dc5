# Bug 2688: `restore` called a backup with gaps whole

An independent test restored an offline backup that lacked 50 of 100 events, and was told that it had all that was acknowledged before it was made. The gaps had only been printed.

The index now keeps them, and `backup list`, `backup verify` and `restore` show them in place of that claim. An offline backup is dated by its folders. One with gaps is written in this release's format even from older files, so 0.4.0 cannot restore it.
`accept_loss` in `testing/sim/tests/backups/offline.rs` checks the index for each of its tests.
