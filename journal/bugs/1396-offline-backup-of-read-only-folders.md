# Bug 1396: an offline backup called sound read-only folders damaged

An independent test of the tools for disasters found it, on real processes.

**How it showed.** On a read-only mount the command failed with "damaged data", and said that a log server had stopped. An operator might then leave a sound folder out.

**Cause.** It opened the files as a server does, for writing, and called any error damage.

**Fix.** `RealDisk::lock_to_read` opens files only to read, syncs nothing, and refuses changes. A folder that cannot be opened is named with the system's own words.

**Test.** `a_folder_that_is_locked_to_read_is_not_opened_for_writing`. It uses the new call, so it was not run before. The test that found the bug now passes. It needs root, so it is not in `make test`.

**Cost.** None, by reading.
