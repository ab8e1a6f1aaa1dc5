# Bug 2912: the restore of a month-old backup deleted its Kafka groups' offsets

Two independent tests found it. Ten minutes after the restore, with every clock right, each group without members was forgotten, since its last commit was over 30 days old.

A group now ages only while the store runs. [The journal](../expiry-clocks.md#kafkas-groups-and-ids) has the rule and its cost, and `groups_and_ids_outlast_a_year_that_the_store_has_not_lived_through` shows it.
