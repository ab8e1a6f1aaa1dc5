# Older tests that changed with the registry

| test | change | reason |
| --- | --- | --- |
| `a_ledger_of_two_members_is_taken_over_without_one_of_them_after_an_outage_of_the_registry` | It is no longer expected to fail | Bug 148 is fixed |

## An independent check

The test of bug 148 lost only its mark. `log_faults` runs on a container's log, as at 9ec11a6, and is as strict.
