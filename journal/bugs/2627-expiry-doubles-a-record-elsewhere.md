# Bug 2627: expiry in one topic doubled a producer's record in another

An independent test found that librdkafka answers `UNKNOWN_PRODUCER_ID` with a new epoch in all its partitions, and so sends an unanswered batch again as a new one.
It has the cause, the fix and the test of [bug 2626](2626-producer-stops-after-retention.md).
