# Bug 2643: a second restore of one backup could have lower offsets

An independent test restored one backup twice. A consumer that had read from the first cluster was out of range in the second, and skipped its new records. The gap's length was drawn from the cluster's id.

It now [grows with the time of the restore](../kafka-gaps.md#two-restores-of-one-backup). `a_later_restore_has_higher_offsets_and_a_wrong_clock_reuses_none` shows it.
