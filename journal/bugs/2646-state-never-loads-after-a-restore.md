# Bug 2646: after a restore, programs that load their state never went on

An independent test found Quix Streams and Faust waiting for ever for the record at a restored partition's last offset. The end had jumped over the gap, and only an empty batch lay there.

[A gap now shows only once a record lies behind it](../kafka-gaps.md#what-clients-see-of-a-gap). A topic that release 0.4.0 restored keeps its end until its next record.
`a_restored_partition_ends_at_its_last_record_and_a_consumer_beyond_that_waits` shows it.
