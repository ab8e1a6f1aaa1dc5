# Bug 2953: early offsets kept a compacted topic's end from being given

An independent test found it in an unreleased fix. [That fix's account](../kafka-pending-commits.md#which-ends-wait) has its cause and its cure. `a_changelogs_end_waits_for_a_transaction_that_has_sent_its_offsets_and_for_no_earlier_one` covers it.
