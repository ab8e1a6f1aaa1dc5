# Bug 416: writers' names outlived two changes of security

**How it showed.** An independent test of upgrades and restores turned security on and off again. A writer that counted from 1 was skipped, though the help says that names start afresh.

**Cause.** A change only hid the other mode's names, and no one could forget them meanwhile.

**Fix.** The registry counts the changes with which a node has really started. A container that has seen fewer forgets all its names before it serves.

Until an upgrade is finalised no container can record that, so a change only hides names, as in 0.2.0. It cannot be refused then, since it may be needed to correct the first node's guess.

**Test.** `names_start_afresh_whenever_nodes_have_run_with_other_security_and_at_no_other_start`.

**Cost.** A new record. Changing back no longer brings the old numbers back, so a replay is then stored again, as the command says.
