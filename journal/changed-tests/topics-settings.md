# Tests that changed with topics' settings

[The journal](../topics-settings.md) says why.

| test | change |
| --- | --- |
| `a_topics_settings_come_back_as_they_were_set_and_decide_its_retention_and_compaction` | It required that `min.compaction.lag.ms` switch compaction off, which was the bug. It now requires that compaction stay on, and a new test checks the lag. |
| those of `testing/sim/tests/kafka/compaction.rs` | Their topic has `segment.ms=0`, so that passes stay as prompt as they were after a consumer has read it. |
| `an_offset_does_not_count_for_a_later_topic_of_the_same_name`, `test_quick_producers_go_on_when_their_topic_is_made_again`, and those of `made_again.rs` | They delete with force, since a group has committed in the topic. |
