# Bug 2633: a commit that had happened was refused

An independent test found it. The reply was lost, a successor began a transaction, and the repeated commit got `PRODUCER_FENCED`.

**Cause.** An id's row kept only its last transaction.

**Fix.** A new table keeps the last 16 runs of epochs that ended with a commit. An older epoch gets an error that is no refusal. It costs one more row in an append for each transaction of the newer protocol. Commits from before the upgrade was finalised are not in it.

**Test.** `a_commit_that_has_happened_is_not_refused_when_successors_have_begun_transactions`
