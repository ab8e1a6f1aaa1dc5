# Bug 2972: a busy partition had a quiet one's newest records compacted

An independent test wrote megabytes to one partition of a table, and three records to the other, which Kafka keeps. A pass took two, since its wait ended by the bytes of the whole topic.

The wait now ends early only once every segment that has new records before the cut has grown by its share. Partitions that share a segment still count by their average.
The cost is that a quiet partition holds up the others for `segment.ms`, so a table with uneven load can keep two weeks of versions.
`a_busy_partition_has_a_quiet_ones_newest_records_compacted_no_sooner` shows it.
