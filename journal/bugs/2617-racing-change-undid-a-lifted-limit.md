# Bug 2617: a racing change undid a lifted limit

Found by an independent test. A change of `retention.bytes` wrote the whole retention from its earlier reading, and so brought back a `retention.ms` that had been lifted.

[The account](../topics-settings.md) has the fix and its cost. The test is `racing_changes_of_different_settings_all_stay`.
