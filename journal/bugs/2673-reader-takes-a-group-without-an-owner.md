# Bug 2673: a reader took a group that had no owner

An independent test found it. Once security was turned on, a token with only `read` committed a stage's group past 100 events, and the stage was then refused.
[Bug 2672](2672-freed-groups-state-goes-to-any-reader.md) has the cause and the fix. Kafka's groups had the same mistake, and one without an owner now takes `admin` to the topics of its offsets.

`a_group_without_an_owner_goes_only_to_an_administrator_or_a_reader_that_names_it` shows it, and `a_group_from_before_security_goes_only_to_an_administrator_of_its_topics` for Kafka.
