# Older tests changed with the rules on unfinished work

| test | change | reason |
| --- | --- | --- |
| `sim/tests/pipeline/refusals.rs`, `a_replaced_workers_commit_is_refused_and_moves_no_position` | calls `finish_batch` before `abandon` | It relied on [bug 474](../bugs/474-past-the-guards.md). Without the call the worker now aborts the transaction itself, and the controller's refusal would go untested |
| `client/tests/cluster/keyed_state.rs`, `Counter::run_for` | ends with `finish_batch` | Four tests change state by hand after it has cancelled a step. That is now refused as possibly late, unless the stage says that its input is finished |
| `client/tests/cluster/errors.rs`, `a_worker_whose_commit_is_in_doubt_says_so_until_the_store_answers` | loses the commit's answer by a disconnection, and not by a cancellation alone | A cancelled commit now goes on and hears its answer, so it was no longer in doubt. The assertions are the same |

An independent check, by reading, judged these three changes to be as strict as the tests were. `keyed_state.rs` no longer requires that a change after a cancelled step is accepted, which is documented.
