# Older tests changed with the rules for batches, failed writes and dead letters

[The rules](../only-the-programs-calls.md) break some programs on purpose, and these tests were such programs, or required what the rules forbid.

| test | change |
| --- | --- |
| `test_copies.py` | Rewritten. Every careless form that writes, including the nine expected failures, must be stopped with nothing committed. The sound forms have the same assertion, with `explicit_finish`. **The seven careless forms that never write are now stopped only with `explicit_finish`.** The test that no trace starts has gone with the tracer. |
| `test_unruly.py`, the unruly application | Its asyncio stage has `explicit_finish`. The sink could empty its database after the last good audit, which failed 12 of 870 runs through no fault of the store's. It now stops doing so before the last life of the stage, and only the sink is given time to catch up. Both assertions stay. |
| `test_unruly.py`, the hasty payer | Also requires that no transaction with a failed write commits. |
| `test_a_transactions_cancelled_write_is_not_run_by_the_next_call`, `test_a_transaction_commits_without_a_write_whose_failure_was_caught`, and the last part of `test_a_transaction_goes_on_without_a_tasks_write_only_if_…` | Required a commit without a write. Their successors require an abort in the same cases. |
| `test_a_commit_follows_wrapped_writes_and_failures_that_tasks_have_caught`, `test_a_task_that_fails_for_another_reason_aborts_no_transaction` | No longer make a write fail. |
| The dead-letter tests of `test_overlapping_calls.py` and `test_state.py` | Name their exceptions. Those of the first name the store's errors and timeouts too. |
| `test_a_missing_stream_whose_error_is_hidden_stops_only_…`, `test_a_blocking_call_that_finds_a_stream_missing_…`, and the first case of `a_missing_stream_makes_no_letter_if_the_block_meets_it_or_fails_with_it` | **Required no letter from a block that discards the store's error and then rejects its event, which now gets one.** Their successors require no letter however the error is passed on, and whoever met it. |
| `blame.rs`, `unfinished.rs`, `cancellations.rs`, `dead_letters.rs` and `unruly/` in the client's tests | Their blocks give a `Verdict`. The test of a wrapped error now requires the block's own error back. The unruly payer no longer repeats a cancelled write, and relies on the abort. It drops one write in 8, since one in 2 would leave few transactions to commit. |
| `test_tasks_use_state_while_others_wait_in_a_write`, and both stages of the audit's `python.py` | Have `explicit_finish`. |
| `test_an_exception_after_the_last_event_commits_nothing` | Writes every event in its loop, where it wrote the first after the loop. |

## Review (model-labelled)

A reviewer who wrote none of these read their diffs, and ran 28 other forms of a stage on real processes.

| tests | verdict |
| --- | --- |
| The forms of `test_copies.py` that write | Stricter. They also check the output and the group's position, and nine expected failures now pass. |
| Its seven forms that never write | **Weaker.** They need `explicit_finish`, and without it the same programs now commit past events. That was [bug 1801](../bugs/1801-copy-that-is-seldom-written-from.md), and they are stopped again. |
| Its sound forms | Weaker for the thirteen that need the option, which is the announced break. |
| The tests of failed and cancelled writes, and the hasty payer | Stricter. The last part of `test_a_transaction_never_goes_on_without_a_tasks_write` requires an abort exactly when the write failed. |
| The three tests of a discarded error of the store | **Weaker,** as the table says: they now require the letter that they forbade. The other tests of dead letters are as strict, and name more exceptions than they need. |
| The unruly application | As strict. Its stage now says when it has finished, so only its blocking stage tries the default rule. A repeat at the sink would still fail it, since waiting cannot cure one. |
| The Rust unruly payer | As strict in its assertions. It drops a quarter as many writes, and each drop now tries the abort. |
| The rest, and `hands_over_despite_a_write_after_every_commit`, which the table omits | As strict, and that one is stricter. |
