# Bug 2690: the last-resort backup turned topics into plain streams

An independent test damaged a log, so that `backup offline --accept-loss` saved only events. Each topic came back as a plain stream, which Kafka's clients could not see.

A topic is now copied as one, with its settings and whole batches. Each batch gets its offset written into it. Behind a named gap, a native writer's records may still get lower ones. The listeners' own streams are left out, and the gap says so.
`a_backup_of_only_the_events_keeps_topics_with_their_names_and_offsets` shows it.
