# Bug 2973: a topic with `compact,delete` refused to delete

An independent test of the new settings made such a topic without any limit. It was compacted, and so refused DeleteRecords and a later `retention.ms`. Release 0.4.0 and Kafka take both.

It is now compacted only if it has a limit of bytes alone, which would otherwise take live keys. Without a limit it keeps every version until one is set, as in 0.4.0.
`a_topic_that_asks_for_both_policies_and_has_no_limit_can_still_delete` shows it.
