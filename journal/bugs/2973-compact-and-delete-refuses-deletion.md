# Bug 2973: `compact,delete` refuses deletions

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/settings/2973-compact-and-delete-refuses-deletion.py) is expected to fail.

**How it shows.** A topic with `cleanup.policy=compact,delete` and no `retention.ms` refuses DeleteRecords, and refuses `retention.ms` once it has had a pass. Release 0.4.0 took both.

**Cause,** by reading. Such a topic is now compacted, and a stream cannot be both compacted and truncated.

**A fix to try.** Leave it uncompacted, as 0.4.0 did, which only keeps more.
