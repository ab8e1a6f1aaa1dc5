# Bug 415: `up` takes any token as proof that a folder is secure

**Open,** with no fix tried and no test. An independent test of upgrades and restores showed it twice on real processes at 3e084c6d, with a control.

**How it showed.** It demanded `--secure` for a folder that 0.2.0 had run securely only once. Following that advice stored a replay of 100 events twice.

**Cause,** from reading. The check in `cli/src/commands/up.rs`.
