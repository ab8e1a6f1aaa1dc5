# Bug 407: a restore brought back a forgotten name, and its replay was skipped

## How it showed

An independent test of backups forgot a till's name after the backup, and used it again. The restored cluster called the till's generation forgotten, so the till opened the name afresh, as the manual said. It joined the earlier use, and all its events were skipped.

## Cause

A generation that is later than the current one got the same answer as one that is over.

## Fix

Generations and streams' ids only rise, so a higher one is from a lost history. It is refused, with the steps to take. Forgetting a generation that the cluster has not issued is refused too, where it forgot the current one. Python's writers can now give and resume a generation, as Rust's and HTTP's could.

Ending the earlier generation unasked was rejected. It may have its own events to replay first, and its numbers would be gone.

**What is left.** A writer that keeps no generation sends the restored cluster just what a replay of the earlier use would send, but for its events' contents. The store keeps no digest of each event, so it cannot tell them apart, and skips them.

## Tests

`a_generation_that_began_after_the_backup_is_not_called_forgotten`, `test_a_named_writer_resumes_only_the_current_generation`. `a_replay_without_a_generation_is_not_skipped_after_a_lost_forget` is expected to fail.

## Cost

None.
