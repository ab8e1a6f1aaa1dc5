# Older tests changed with the commit by id

A first commit by id without a count was [bug 450](../bugs/450-commit-by-id-lands-half.md). These tests now give the true count.

| test | further change |
| --- | --- |
| `cli/tests/commands/transactions.rs`, `exit_codes.rs` and `faults.rs`, `operators/commands.rs` and `salvage.rs`, `upgrade/checks.rs` | none |
| `cli/tests/commands/failed_participant.rs` | also requires the abort before the commit, which a count could otherwise cause. The surplus third write has other events, so that the count must still catch it |
| `python/tests/test_transactions.py`, `test_other_processes_join_and_commit_by_the_handle` | also requires that a commit without a count is refused |
