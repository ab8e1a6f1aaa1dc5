# Bug 2040: a restored topic gave new records the offsets of lost ones

## How it showed

A topic had records 0 to 2, and its backup only record 0. After a promotion, the next record got offset 1. A consumer at offset 3 was told that it was out of range, or skipped two new records if they had come first.

## Cause

An offset is a count of the partition's records, and a restore skipped every id but that.

## Fix

A restore already replaces every segment. The controller now keeps, with the topic, the least offset of any record in the new ones. It is 2^44 higher than the last that it knows, plus a distance that follows from the cluster's id, as for other ids.
It is part of the restored cluster's first state, so no write can come before it. An event that the restore command appended would have left a window, and could have expired.

A listener serves the gap as an empty batch. So a consumer that had read lost records goes on at the first new one, and groups' offsets need no clamp.
Calling such an offset out of range would tell the consumer of the loss, but by default it would then jump to the end, and skip new records.

## Test

`a_restored_topic_gives_no_offset_twice_and_a_consumer_that_was_past_the_backup_misses_nothing`
