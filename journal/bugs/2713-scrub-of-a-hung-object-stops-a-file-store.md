# Bug 2713: a scrub of one hung object stops a file store

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/machines/2713-scrub-of-a-hung-object-stops-the-file-store.py) is expected to fail.

**How it shows.** If reads of one object hang, the scrub takes all of a file store's turns within five minutes, and nothing in it can be read. Mend the disk, and restart the file store.

**Cause,** by reading. The scrub gives a read up after 120 s and makes it again, and each keeps one of the store's three turns.

**A fix to try.** Wait for a read that has timed out, in place of a new one, and give each object one turn.
