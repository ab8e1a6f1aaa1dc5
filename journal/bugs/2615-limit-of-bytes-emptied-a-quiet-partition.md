# Bug 2615: `retention.bytes` emptied a quiet partition

Found by an independent test. A partition of 110 bytes lost all its records under a limit of 1 MB, because another was busy. The limit was applied to the sum.

[The account](../topics-settings.md) has the fix and its cost. The test is `a_limit_of_bytes_takes_nothing_from_a_partition_within_it_and_the_status_says_so`.
