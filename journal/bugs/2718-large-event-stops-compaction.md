# Bug 2718: one large event stops a stream's compaction

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/machines/2718-large-event-stops-compaction.py) is expected to fail.

**How it shows.** With a `--budget` under 64 MB, or one that has been lowered, an event near the size limit stops its stream's compaction for good, so deleted values stay. Raise the budget.

**Cause,** by reading. The compactor's write is judged as a client's is, and is four bytes longer.

**A fix to try.** Put a base's large events straight into an object, as pulled ones are.
