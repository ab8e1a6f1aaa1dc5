# Finalising past a removed node

`an_upgrade_is_finalised_only_once_every_node_is_upgraded_removed_or_forgotten` deleted a controller's record, and required that the controller no longer held up the upgrade. That was [bug 402](../bugs/402-finalise-overlooks-a-controller.md).

The removed node is now a host. The test also deletes a controller's record, and requires that this controller still holds the upgrade up until it is forgotten.

An independent check, by reading, judged it stricter.
