# Bug 2915: a partition was assigned while kafkajs's last owner could commit

An independent test found it. A member sent offsets in a transaction, was paused past its session, and committed after its successor.

**Cause.** kafkajs and Sarama name no member in TxnOffsetCommit, so nothing tied the transaction to the group.

**Fix.** Such offsets count as those of the member that has their partition when they come. A member that sends them only after it has been replaced cannot be told from its successor, as in Kafka. So such offsets never lift [a doom](2634-leaving-member-dooms-anothers-transaction.md), which an independent test found that they did at first.

**Test.** `offsets_that_name_no_member_are_lost_with_the_member_that_has_their_partition`
