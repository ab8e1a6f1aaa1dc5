# Bug 2623: `min.compaction.lag.ms` ended compaction for good

Found by an independent test. A pass could not wait, so any lag switched compaction off, and deleted values stayed.

[The account](../topics-settings.md) has the fix and its cost. The test is `a_replaced_record_stays_for_the_least_lag_and_then_goes`.
