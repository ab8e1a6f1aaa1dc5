# Older tests that changed with the registry

| test | change | reason |
| --- | --- | --- |
| `a_ledger_of_two_members_is_taken_over_without_one_of_them_after_an_outage_of_the_registry` | It is no longer expected to fail | Bug 148 is fixed |
| all of `log_faults` | Their one log is the controller's, where it was a container's. Faults, limits and assertions are the same | The rig runs `anabranch init` and no controller, which left a second log that nothing repaired. Once two of its three servers had lost their disks, the second rightly waited for an operator |

Log servers do not hold the controller's entries back behind a long backlog, so `log_faults` no longer passes through that wait.
