# Bug 12: a transaction committed without a write that had failed

## How it showed

A script wrote a debit with `anabranch write --txn`, and then a credit to a stream that did not exist. The second command exited with 1, which its help said meant that the
transaction could not commit. `txn commit` succeeded, and stored the debit alone. The same happened when the second command reached no host.

## Cause

The command opened its stream before it joined the transaction. So the store never heard of that participant, and did not wait for it.

## Fix

- The command joins first. After any failure, a failed join included, it aborts the transaction, unless its own part is whole and may have been handed in.
- It exits with 1 only once the store has confirmed the abort. Otherwise it exits with 4, and says that the transaction may still commit.
- A command that never reaches the cluster cannot stop a commit by itself. So `txn commit --writes N` (`Client::commit_expecting` in Rust) has the controller abort the transaction unless exactly
  that many have joined. The check is made in the same turn that closes joining. The help and the tutorial use it.

## Tests

`cargo test -p anabranch-cli --test cli failed_participant` runs `a_transaction_cannot_commit_after_a_write_to_an_unknown_stream`, `a_commit_that_counts_its_writes_succeeds_only_with_just_those`
and `a_write_that_comes_after_the_commit_does_not_say_that_the_transaction_cannot_commit`. `a_transaction_cannot_commit_once_a_write_to_it_has_been_refused` is in `--test cli operators::`.

## Cost

The protocol changed: a commit may carry a count, and there is one more reason for an abort. `write --txn` never exits with 3 now. A write that comes while its transaction is preparing aborts it.

## What failed on the way

Nothing. Wrong flags (exit code 2) end the command before it connects, so only `--writes` catches those.

## Attempt to break it

An independent review found two holes, and both are mended.

- A missing `--config` file, a misspelt `ANABRANCH_` variable or a bad `--log` ended `write --txn` with 1, though the transaction could still commit. They give 2 now, as wrong flags do.
  The test is `a_write_with_wrong_settings_does_not_say_that_the_transaction_cannot_commit`.
- Python had no commit that counts. It has `client.commit(txn, participants=N)` now. The test is `test_a_commit_that_counts_its_participants_misses_one_that_never_joined`.

It then ran 1,501 transfers on real processes while hosts, controllers and a log server were frozen in turn, with waits from 3 ms, unknown streams, and writers ended by a signal. Of those, 947 committed.
None did after a write had exited with 1, none with `--writes 2` was half a transfer, and every code was true. The new tests in `failed_participant` fail with the old program.

The count was optional, and a debit that was written twice could stand in for a credit. That is [bug 450](450-commit-by-id-lands-half.md).
