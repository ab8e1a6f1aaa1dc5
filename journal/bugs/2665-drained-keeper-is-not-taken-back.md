# Bug 2665: `undrain --direct` did not bring a quorum back

This bug is **fixed**. An independent test found it. A drained server of three stayed a keeper, but was not taken back after its reboot. So when another machine failed, the set of two could not change.

A drain now only lowers a server's rank. See [Fit keepers](../fit-keepers.md). The test is `a_drained_server_that_has_rebooted_is_taken_back_for_want_of_three`.
