# Bug 410: after a restore, a name's second lost use is skipped

**Open,** with no fix tried and no test. An independent test of upgrades and restores showed it twice on real processes at 3e084c6d, with a control.

**How it showed.** A name had two uses after the backup. Each replay gave its generation, was told that it was forgotten, and opened the name afresh. The second joined the first, and its events were skipped in silence.

**Cause,** from reading. `model/src/writer_generation.rs` counts lost generations as over once the restored cluster has issued one. Recording the range that a restore skips should mend this and bug 411.
