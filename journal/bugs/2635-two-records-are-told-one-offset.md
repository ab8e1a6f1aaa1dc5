# Bug 2635: two records were told one offset

An independent test found it. Two transactions wrote to one partition, and both delivery reports said 0.

**Cause.** A record gets its offset at the commit, and the reply gave a lower bound.

**Fix.** The reply says that the offset is unknown, except to Streams and Connect. A sole writer loses an offset that was exact. See [kafka-pending-commits](../kafka-pending-commits.md).

**Test.** `a_producer_is_told_no_offset_that_another_transaction_could_take`
