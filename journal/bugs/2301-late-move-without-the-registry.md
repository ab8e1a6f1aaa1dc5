# Bug 2301: a container leaves a host without the registry and a quorum just too late

This bug is **open**. It costs time, and loses nothing.

`load_soon_leaves_a_host_that_has_lost_the_registry_and_a_quorum_while_a_log_server_is_down` failed at seed 2 with [the changes for a busy leader](../busy-leader.md). A write took 113 ms after the 3 s that the test allows, where the limit is 100.
The leader decides on the move 2.60 s after its verdict on the log server, with and without those changes. The verdict came at 0.396 s in place of 0.355, which looks like a shift in the phase of the probes.

The other two seeds take 1.6 to 2.1 s from the verdict to the move. The fix is to find what the leader waits for in the further half second.

The test passes again at 9f48b3b0, unchanged and with no fix for this, so other changes have shifted its draws.
