# Bug 1901: the keepers' files take a folder past its budget

This bug is **fixed**. Seed 199 of `redelivery` showed it, by 8.5 KiB over 4 MiB.

## Cause

A keeper's two files grow when the logs' records no longer fit, and the journal's share was set only at the start.

## Fix

Once the records fill half a file, the keeper has the journal lower its budget, and it grows when the journal has deleted its surplus files. The test is `records_that_outgrow_the_keepers_files_take_their_room_from_the_journal`.

## What is left

If the records double before a full journal can give up a file, the keeper grows at once. It cannot wait, since a truncation needs its write. The default budgets have room for 2,000 logs or more before the first growth.
