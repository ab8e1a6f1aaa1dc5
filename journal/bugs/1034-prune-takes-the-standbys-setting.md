# Bug 1034: a bare `backup prune` deleted by the standby's `keep-for`

**How it showed.** By reading, after the fix of [bug 582](582-settings-file-beats-a-flag.md). Release 0.2.0 refused the same command.

**Cause.** The file's values had become flags, so `[backup] keep-for` gave the rule that a prune requires.

**Fix.** A parent command's own setting never makes a choice that its subcommand requires. It still joins a rule that is given, as it did in 0.2.0.

**Test.** A case in `a_file_is_checked_as_flags_are`.

**Cost.** None.
