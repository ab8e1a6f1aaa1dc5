# Tests that changed when cost came to follow the work

| test | change | why it is as strict |
| --- | --- | --- |
| `a_round_of_collection_goes_through_the_container_once`, now `only_the_rounds_of_collection_that_list_the_objects_go_through_every_stream` | It counts the streams that are examined, and no longer the passes over all runs | Runs are now found by stream, so nothing passes over them all. It allowed a pass in each of 250 rounds, and now allows about fourteen in all. It also required a pass in every other round, which is the cost that was removed |
| `an_aborted_transactions_objects_go_once_the_page_that_spans_them_can_be_read_again` | It is no longer expected to fail | Stricter |
| The mutants in `gc.rs`, and `late-put-of-a-deleted-stream-kept` | They quote the code where it now is | The same bugs. The one for the first test here now makes every round go through every stream |
| The test in `core/tests/recording.rs` | It sees that the collector has looked by the listing that follows its first look | The count of passes over all runs is gone. No look can end without that listing |
| `a_changelog_keeps_its_tombstones_for_as_long_as_a_member_restores` | The restore is held for 490 s longer | It was written beside the slower pace of quiet passes, and failed once both had landed. Its tombstone now reaches a base 490 s later, and is kept for ten minutes from then. So 900 s no longer outlasted that, and showed nothing about restores. The tombstone must still be gone 100 s after the restore ends |

## Verdict

A model that wrote none of this read the change, and ran nothing.

This covers only `a_changelog_keeps_its_tombstones…`. **The old test was wrong, and the new one is as strict.** At 32 KiB a second, 61 values of 256 KiB give a quiet wait of 488 s. So the tombstone cannot go before about 1,090 s, even with no restore.
The old test looked for it at 900 s, which proved nothing, and required it gone at about 1,005 s, which the intended pace forbids. At 1,390 s only the restore keeps it, and the limit of 100 s is unchanged. No fault is hidden.
