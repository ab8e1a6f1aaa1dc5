# Bug 416: writers' names outlive two changes of security

**Open,** with no fix tried and no test. An independent test of upgrades and restores showed it twice on real processes at 3e084c6d, with a control.

**How it showed.** After security went off, on and off, a writer that counted from 1 was skipped in silence, though the help says that names start afresh.

**Cause,** from reading. A change only hides the writers (`host/src/service.rs`).
