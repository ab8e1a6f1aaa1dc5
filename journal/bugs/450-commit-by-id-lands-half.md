# Bug 450: a commit by id landed a debit without its credit

## How it showed

An independent test of suspected bugs wrote a credit through a host that had crashed. `txn commit` then stored the debit alone. With `--writes 2`, a debit that exited with 4 and was run again stood in for the credit.

## Cause

The count was optional, and it counted joins, which have no identity.

## Fix

A participant can name its part, and a commit can list the names. A name that comes twice aborts the transaction. A `write --txn` without a name takes a digest of its stream and events as one.
A commit by id that expects nothing is refused, unless it is a repeat. From the client that began the transaction, it expects that client's own parts.

Counts stay, since the last release's tutorial uses one. They still miss a repeat that writes other events, or any repeat in Python or Rust: nothing tells that from a second part. Naming a part after its stream was rejected, since a debit and a credit often share one. The fix of [630](630-count-takes-a-repeat.md) later did so, in place of the digest.

## Tests

`cli/tests/commands/failed_participant.rs`: `a_debit_that_is_written_again_does_not_count_as_the_credit`, `a_commit_that_does_not_say_what_it_expects_changes_nothing` and `a_commit_that_names_its_parts_succeeds_only_with_each_of_them_once`.
Python has `test_a_commit_that_names_its_parts_needs_each_of_them_once`.

## Cost

Two new calls and a record, so names and digests count only once an upgrade is finalised. `write --txn` makes one more call, and so does a commit that expects nothing. Scripts that commit without a count, or write the same events twice on purpose, must change.
