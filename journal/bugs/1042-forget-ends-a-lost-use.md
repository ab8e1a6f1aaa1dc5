# Bug 1042: a forget ends a lost use whose events are missing

**How it showed.** An independent test of writers' names repeated a till's `DELETE` in the restored cluster. Its replay was then told that it was forgotten, and three acknowledged events stayed missing.

**Cause.** The forget gave the lost generation an empty heir, and ended that.

An interrupted Python replay that was run again met it too: `forget_writer` took no generation, so the first use's forget ended the second.

**Fix.** [A lost generation is now always refused](../lost-generations.md), in a forget too. That file has the cost. Python's `forget_writer` takes a generation.

A forget of the backup's own use still ended it, and a replay that came later was called forgotten. Such a forget is now refused until the use has been opened, since [a restore locks each name](../locked-after-a-restore.md).

**Tests.** `a_forget_before_the_replay_does_not_end_the_backups_own_use`, `a_forget_before_the_replay_does_not_end_a_lost_generation`, `test_a_named_writer_resumes_only_the_current_generation`.
