# Bug 2686: a read from a time gives half of a transaction

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/commands/2686-read-from-a-time-gives-half-a-transaction.py) is expected to fail.

**How it shows.** A read from a time can start inside a transaction, and never gets the part that is dated earlier. A group that starts at a time gets whole ones, so use that.

**Cause,** by reading. Each segment starts at its own first event of that time.

**A fix to try.** Start as a group does, by `client/src/group_start.rs`.
