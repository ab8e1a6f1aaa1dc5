# Bug 2721: every pass of compaction leaves a folder

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/containers/2721-every-pass-leaves-a-folder.py) is expected to fail.

**How it shows.** If long-term storage is a folder, each pass of compaction and each deleted stream leaves an empty folder, and listings grow slow.

**Cause,** by reading. Each pass makes a base with a new id, and only files are ever removed.

**A fix to try.** Remove a deleted stream's folder once it is empty.
