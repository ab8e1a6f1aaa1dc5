# Tests changed for Kafka's transactions

| test | change | why |
| --- | --- | --- |
| `kafka::calls::the_cluster_is_described_in_every_version` | InitProducerId with a transactional id and no timeout expects `INVALID_TRANSACTION_TIMEOUT`, and no longer `UNSUPPORTED_VERSION`. | Transactions are served. |
| `test_groups_and_transactions_fail_clearly` in `testing/kafka` | It is deleted. | Both are served, and `test_groups.py` and `test_transactions.py` test them. |
| `kafka::transactions::a_delayed_end_does_not_end_the_next_transaction` | Each value now says whether it is to be committed. | Its counts were the same with the rule removed. |
| `kafka::transactions::another_process_commits_a_transaction_and_is_told_so_again_long_after_the_controller_has_forgotten` | One host stays up, and the test checks that the controller has forgotten. | The controller's clock had stopped, so it had not. |
| `test_the_streams_smoke_test_is_exact_through_faults_and_a_frozen_instance` | The instance stays frozen until the other has rebalanced, and the coordinators' log is no longer scaled. | Each scale began the sessions afresh, so nothing was taken over. |

## Verdicts

A model that wrote none of this code read the changes. It ran none of the tests.

| test | verdict |
| --- | --- |
| `the_cluster_is_described_in_every_version` | As strict. It still expects one exact error. |
| `test_groups_and_transactions_fail_clearly` | Rightly deleted. It checked only two refusals that are gone. |
| `a_delayed_end_...`, `another_process_commits_...` | Sound as they stand: one checks the value in each partition, and the other that the controller has forgotten. Their earlier forms are not in the history, so they could not be compared. |
| `test_the_streams_smoke_test_...` | Stricter than at 22f88bcb, which slept for fixed times and did not scale the coordinators' log either. Its sessions went from 10 s to 6 s, and its verdict is the same. Streams is not tested through a scale of that log. |
