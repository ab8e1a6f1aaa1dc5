# Tests of producers that a partition does not know

No producer is told `UNKNOWN_PRODUCER_ID` any more. [The reasons](../kafka-producers.md) are in the journal. An independent check read these changes, and found the first four as strict or stricter.

| test | change |
| --- | --- |
| `a_batch_out_of_turn_is_refused_and_stores_nothing` | The unknown producer's batch gets `NOT_ENOUGH_REPLICAS`. It is still not stored. |
| `the_batches_behind_a_first_that_has_failed_are_out_of_order_and_not_unknown` | Now `..._are_not_stored_ahead_of_it`. It expects that code, and also checks that the retries are stored once and in order. |
| `an_idempotent_producer_is_unknown_to_a_topic_that_has_been_made_again` | Now `..._goes_on_in_a_topic_...`. It expects that code, and that the retry is stored. |
| `a_batch_is_judged_by_its_producers_last_ones` | The verdicts for an unknown producer are `Begin` and `Resume`. |
| `the_producers_that_have_been_silent_for_longest_are_forgotten` | It checks the order in which they go. When they go is now checked in `producer_pool.rs`. The check found it weaker while that order went untested, so it was put back. |
