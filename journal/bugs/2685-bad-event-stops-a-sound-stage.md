# Bug 2685: one bad event stopped a sound Python stage for good

An independent test found it. A stage that made dead letters under `asyncio.wait_for` ended at each start with `UnfinishedBatchError`, for a copy that it had never made.

The failed call's traceback held the event in a cycle. Garbage is now collected, and the references are counted again, before a batch is refused. An exception that the program itself keeps still counts as holding its event.

`test_an_event_that_only_garbage_holds_is_no_copy` shows it.
