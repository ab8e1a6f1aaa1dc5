# Bug 2621: early compaction spoilt a table's restore

Found by an independent test. Streams restores a table from its source up to the committed offset. A pass had removed those values within seconds, so a sum of 700 came out as 1,700.

[The account](../topics-settings.md) has the fix and its cost. The test is `a_topic_that_kafkas_consumers_use_keeps_its_newest_records_for_as_long_as_kafka_would`.
