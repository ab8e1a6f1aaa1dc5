# Bug 2955: after a restore, Kafka Streams never loaded a changelog that ended with an empty batch

An independent test of the fix of [bug 2641](2641-streams-counts-twice-after-a-restore.md) restored a changelog whose last tombstone a pass of 0.4.0 had removed. Streams read to its end, was told that this was out of range, and began again for ever.
The check looked for a record before the offset, and an empty batch has none.

Stored batches now count whether or not they are empty. `kafka_streams_loads_a_restored_changelog_that_ends_with_an_empty_batch` shows it.
