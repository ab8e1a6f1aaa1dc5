# Bug 2616: `compact,delete` lost live keys

Found by an independent test. Such a topic was never compacted, so its limit of bytes took 100 live keys while 455 versions of one stayed.

[The account](../topics-settings.md) has the fix and its cost. The test is `a_limit_of_bytes_takes_no_live_key_of_a_topic_that_asks_for_compaction_too`.
