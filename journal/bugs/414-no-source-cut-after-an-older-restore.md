# Bug 414: no `source_cut` for a cluster that release 0.2.0 restored

**Open,** with no fix tried and no test. An independent test of upgrades and restores showed it twice on real processes at 3e084c6d, with a control.

**How it showed.** Once that backup was pruned, `restore --json` gave none, where 0.2.0's gave it.

**Cause,** from reading. `backup/src/restore/mod.rs` does not derive the id as 0.2.0 did.
