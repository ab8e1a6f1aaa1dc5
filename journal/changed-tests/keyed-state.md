# Older tests that changed with the last work on keyed state

No older fault test's limit, timing, workload or seed was changed.

| test | change | reason |
| --- | --- | --- |
| `a_changelog_has_the_rights_of_its_group` | Its last line is now `a_changelog_without_an_owner_is_closed_unless_a_grant_names_it` | It pinned [bug 261](../bugs/261-unowned-state-readable.md). |
| `cli/tests/security/cases.rs` | `GetCompactionWork` has an empty list of failures | The message changed. |
| `add_compactors`, in `sim/tests/compaction/table.rs` | It returns its processes | A new test crashes them. |
| `the_server_does_all_that_the_document_describes_and_says_only_what_it_allows` | It also calls the five operations on groups | They are new. |
