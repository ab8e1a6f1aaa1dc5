# Bug 2613: a commit that the network held moved a group back

An independent test found it. A proxy held a commit of 10. The consumer connected again and committed 20, and the offset then became 10.

**Cause.** A plain commit was checked only against the coordinator's takeover.

**Fix.** A member's offsets, or one partition's if there is no member, are changed only on the newest connection that has changed them. Two clients that take turns at one partition each have to connect again. See [kafka-late-requests](../kafka-late-requests.md).

**Test.** `a_commit_that_the_network_held_does_not_move_its_offset_back`
