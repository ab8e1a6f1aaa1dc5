# Bug 2914: Flink 1.20.0 reorders a key

**It is open.** An independent test found it. A job could not reach one transaction's coordinator for longer than `max.block.ms`, and its output had records 23 to 41 before record 0.

**Cause.** That release puts a commit that has timed out aside, and commits later checkpoints meanwhile, under other transactional ids. Here offsets follow commits, and in Kafka they follow writes.

**What was considered.** Nothing was built. A commit could wait for the earlier open transactions whose ids differ only in their last number. But any program may number its ids so, such as a pool of producers, and would then wait for itself.

**Test.** `transactions_appear_in_the_order_in_which_they_wrote` is expected to fail.
