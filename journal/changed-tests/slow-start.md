# Tests that changed with the worker's slow-start window

| test | now |
| --- | --- |
| `a_worker_whose_backlog_cannot_be_stored_within_one_transactions_time_takes_it_in_several` | It required that some transaction be lost, and the smaller first window avoids that. The same case must still finish. A second one, with 3 s between commits, must lose transactions and finish |
| The two unit tests of `worker/trial.rs` | They went with it. Those of `worker/slow_start.rs` require the same of a throttled store: a second of work at a time, and no more than doubling |
| The three tests of `slow_registry` | None is expected to fail any more, and each also bounds the work that is done again |

## An independent check

They are as strict or stricter. Only one of the three tests of `slow_registry` was expected to fail at 9ec11a6. The new unit tests were not compared line by line with the two that they replace.
