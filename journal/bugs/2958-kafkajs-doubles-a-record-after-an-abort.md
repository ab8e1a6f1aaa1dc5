# Bug 2958: kafkajs doubled a record after an abort

An independent test found it in an unreleased fix. [That fix's account](2614-aborted-batch-replaces-a-committed-one.md) has its cause and its cure. `a_client_that_retries_unsafely_is_not_turned_away_after_an_abort` covers it.
