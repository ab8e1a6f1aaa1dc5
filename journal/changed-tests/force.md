# Older tests changed with the guards on groups

| test | change | reason |
| --- | --- | --- |
| `client/tests/cluster/keyed_state.rs`, `state_goes_with_its_group_and_a_new_group_of_that_name_has_none` | forces the source's deletion | Deleting state without force was [bug 440](../bugs/440-deleting-a-source-deletes-state.md) |
| `cli/tests/commands/tables.rs` | expects the new words of the refusal | It now names what would go |
| `fuzz/src/clients/tables.rs` | forces compaction, as the fuzzer does deletions and limits | It must still reach compaction under groups that are behind |
| `audit/src/load/contracts.rs` and `retention.rs` | force the deletion of their own scratch streams | Those may have a group with unread events |
| `audit/src/scenario/identity.rs` | tells a copy to delete the stages' input by force | The scenario needs the copy to try the deletion |

An independent check, by reading, judged these as strict. Those steps of the audit and the fuzzer do not exercise the new guards.
