# Bug 2634: a member that left had another's commit refused

An independent test found it. Consumers took turns with one producer. One was closed, and the other's commit got `PRODUCER_FENCED`.

**Cause.** A lost member doomed whatever its last producer had open.

**Fix.** That doom is lifted when a member that was there before sends offsets in the transaction. See [kafka-pending-commits](../kafka-pending-commits.md).

**Test.** `a_member_that_leaves_spares_the_transaction_of_another_that_shares_its_producer` and `a_member_that_was_dropped_and_has_joined_again_cannot_commit_what_it_had_open`
