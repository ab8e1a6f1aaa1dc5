# Bug 2666: owners were relieved while most keepers were away

This bug is **fixed**. An independent test found it. Only a busy owner noticed that the keepers were gone, so the controller handed its containers to a host that had not asked them, and appends stopped.

A successor is now ready only while most keepers count. That costs one call to each keeper beside the preload, and one a second while it stays prepared. See [Fit keepers](../fit-keepers.md). The test is `an_owner_is_not_relieved_while_most_keepers_are_away`.
