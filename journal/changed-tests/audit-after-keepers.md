# Tests that the last independent check found to be wrong

[The check](../final-check.md) was the first to run every scenario of the audit since logs have had keepers.

| test | why it failed | change | as strict? |
| --- | --- | --- | --- |
| The audit's `moved-disks` | Two log servers changed machines without `--moved-from`, and waited, as S25 says that they must. | Each is given the flag, as the runbook says. | Yes. Its faults and its rules are the same, and the moved disks are still the only copies. |
| The audit's `late-log-server` | Two of three servers were away at once, so the logs waited for the lost one. That is [by design](../bugs/1831-two-of-three-servers-are-not-enough.md), where 0.3.0 went on. | After 10 s the lost server is declared lost. Every owner is then restarted before the final read. | **Weaker on progress,** since the promise is. Stricter on loss. |
| The audit's `accepted-stale-registry` | It looked for events' bytes in the backup's files, which are now compressed. | It restores the backup and reads the stream. | Stricter: it counts all 41 writes, where it counted two. |
| The audit's `power-cuts`, `total-power-cuts` and `failing-disks` | They passed, but a keeper's note in shared memory outlasted the power cut. | The note is lost too. | Stricter. |
| The audit's storms, in `DrainLogServer` | With four log servers in three zones, it required `node wait` to end while a zone's only server was drained. Since [bug 433](../bugs/433-whole-with-two-copies.md) that waits, as the runbook says. | In just that case a pause of 5 s takes the place of that wait. | Yes. The same disks are wiped, and the cluster must be whole after the undrain. |
| `test_an_unruly_application_books_each_transfer_whole_and_once` | [Bug 2370](../bugs/2370-unruly-test-needs-a-prompt-cluster.md): it took a documented exception for a failure. | That exception ends one life of the blocking stage, as a refusal does. | Yes. Every bad event must still become exactly one letter before the deadline. |
| The simulator's `Auditor::all_copies` | [Bug 2371](../bugs/2371-simulator-expects-a-zone-that-never-joined.md): it counted a zone that the cluster had never heard of. | It leaves such a zone out. | Yes, for every zone that has a server which survives or has registered. |
