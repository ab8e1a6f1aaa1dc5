# Bug 2639: Kafka's offsets went without force

Found by an independent test. `stream delete` took the coordinators' log, or a topic that a group had yet to read. The guard knew only native groups.

[The account](../topics-settings.md) has the fix and its cost. The test is `only_force_or_kafkas_own_calls_take_offsets_or_records_from_kafkas_groups`.
