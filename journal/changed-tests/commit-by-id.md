# Older tests changed with the commit by id

A first commit by id without a count was [bug 450](../bugs/450-commit-by-id-lands-half.md). These tests now give the number of parts that they meant to write.

| test | further change |
| --- | --- |
| `cli/tests/commands/transactions.rs`, `exit_codes.rs` and `faults.rs`, `operators/commands.rs` and `salvage.rs`, `upgrade/checks.rs` | none |
| `cli/tests/commands/failed_participant.rs` | also requires the abort before the commit, which a count could otherwise cause. The surplus third write has other events, so that the count must still catch it |
| `python/tests/test_transactions.py`, `test_other_processes_join_and_commit_by_the_handle` | also requires that a commit without a count is refused |

An independent check, by reading, judged `failed_participant.rs` and the Python test stricter, and the others as strict, with two exceptions:

- `a_transaction_cannot_commit_once_a_write_to_it_has_been_refused`, in `operators/commands.rs`, is **weaker**. If the refused write neither joined nor aborted, `--writes 2` would now abort the transaction, and the test would pass. `a_transaction_cannot_commit_after_a_write_to_an_unknown_stream` still catches that.
- The audit's intruder is unchanged, but its `Deed::Commit` is **weaker**. `Client::commit` now asks for the outcome first and is denied there, so it sends no commit. `commit_expecting` with a count would send one. `cli/tests/security/cases.rs` still tests the right to that call.

Both have since been changed as that check advised. `an_overdue_merge_is_shown_…`, in `cli/tests/http/monitoring.rs`, also gives its count now.
