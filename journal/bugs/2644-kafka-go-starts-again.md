# Bug 2644: kafka-go started again at a restore's gap

An independent test found that kafka-go goes back to the start when a reply has only an empty batch. It has the fix and the test of [bug 2646](2646-state-never-loads-after-a-restore.md).
The empty batches that passes keep for producers are no longer sent either.
