# Bug 2714: a waiting merge stops other segments' first writers

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/containers/2714-waiting-merge-stops-other-segments-writers.py) is expected to fail.

**How it shows.** A stream's first write outside a transaction waits while any of its segments in that container has a merge waiting, as when storage is away.

**Cause,** by reading. An append asks whether any segment of its stream is closed, and not whether its own is.

**A fix to try.** Hold an append only while its own segment is closed.
