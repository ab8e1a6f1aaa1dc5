# Bug 412: `--finalise --forget` forgets every node of a name

**Open,** with no fix tried and no test. An independent test of upgrades and restores showed it twice on real processes at 3e084c6d, with a control.

**How it showed.** Forgetting two retired controllers also forgot the running 0.2.0 log servers of those names. They exited, writes stopped, and the upgrade could not be rolled back.

**Cause,** from reading. `cli/src/commands/upgrade.rs` matches by name alone.
