# Bug 2932: a restore of large values held the whole state in memory

An independent test found it. It broke K12: with 16 MB of `state_memory_bytes`, restoring 400 MB in values of 2 MB took 432 MB.

The merge of sorted runs kept each run's next value, and the block that it came from. A value that is larger than a block now lies apart, and is read only when its turn comes. The merge still holds up to 32 KB for each run.

`a_merge_holds_no_large_value_before_its_turn` shows it.
