# Bug 2678: the migration's check could never pass

Found by an independent test. IsMirrored wanted equal last records, which fails for good once Kafka has expired a quiet partition, or one side has dropped a last tombstone. MirrorMaker's defaults left out the groups of Connect's sinks. The check also had no way to log in to a secure cluster.

[It now allows what the topic's settings allow](../migration-check.md), and takes a file of settings for each cluster. `mirror.properties` includes sinks' groups, and the guide has a remedy for each line that the check prints.
The tests are `test_the_check_reports_each_record_offset_and_setting_that_differs`, `test_the_guides_remedies_make_the_check_pass` and `test_the_check_logs_in_to_each_cluster`.
