# Bug 413: `restore` spoils a waiting site of release 0.2.0

**Open,** with no fix tried and no test. An independent test of upgrades and restores showed it twice on real processes at 3e084c6d, with a control.

**How it showed.** It waited for nodes that never answered, and 0.2.0's `restore` then refused that registry too. The fix of bug 403 and its neighbours brought this.

**Cause,** from reading. `backup/src/restore/mod.rs` first writes records in the new format.
