# Bug 2916: a transaction undid a later commit of offsets

An independent test found it. A transaction sent offset 10, a plain commit of 50 was answered, and the group had 10 once the transaction committed.

**Cause.** The transaction's rows are merged at its commit, and the last row counts.

**Fix.** The plain commit also appends its rows to the transaction's shadow. Skipping the older row while reading the log would not have outlasted compaction, and making the commit wait would have stopped a program that does both on one thread. It costs such a commit a call to the transaction's coordinator.

**Test.** `a_transaction_does_not_undo_a_plain_commit_that_came_after_its_offsets`
