# Bug 2663: `node wait` returned with two keepers of three

This bug is **fixed**. An independent test found it. A server with a full disk restarted with a larger budget, so its keeper waited for its files to grow, and was dropped. The census left it out of the best set too, and the next loss stopped the cluster.

A keeper now makes do with files that its frame fits. The census compares the set with the best of all servers that are not drained, and `status` names one that is stuck. See [Fit keepers](../fit-keepers.md).

The tests are `a_keeper_whose_files_cannot_grow_with_its_budget_makes_do_with_them` and `a_cluster_is_not_whole_while_a_server_that_should_be_a_keeper_is_stuck`.
