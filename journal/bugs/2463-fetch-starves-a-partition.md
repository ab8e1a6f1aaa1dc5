# Bug 2463: a Kafka consumer that was behind got nothing of its busiest partition

## How it showed

In two runs of the pipeline on an overloaded machine, the slowest records of each second were read only when the load ended, up to 17 s late. Most others took under 3 s.

## Cause

A fetch gave its 8 MiB to whichever partitions had batches first. Those in the cache always did, so one that had to be read from the store found no room, wherever the client put it in the request. This was found by reading, and shown in the simulator.

## Fix

Partitions get their shares in the order of the request, as in Kafka. A scan sets its share aside until it ends.

## Test

`a_partition_that_has_left_the_cache_is_not_crowded_out_of_a_fetch_by_later_ones`
