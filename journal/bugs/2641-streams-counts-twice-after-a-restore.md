# Bug 2641: Kafka Streams counted records twice after a restore

An independent test started an application on a restored cluster with its old folder. Its group went back to the backup, but its store did not, since its changelog's offset lay in the gap and was taken without an error.

[Streams' own consumers are now told that such an offset is out of range](../kafka-gaps.md#what-clients-see-of-a-gap), and it rebuilds the store. `kafka_streams_is_made_to_drop_a_store_that_is_newer_than_the_backup` shows it.
