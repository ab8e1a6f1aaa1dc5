# Bug 1060: an old quiet stream takes minutes to give one event

An independent stress test found it in release 0.2.0, on real processes.

## How it showed

4,000 small events lay in 4,000 objects, on storage with 30 ms of latency. The first event took 131 s. Every HTTP read timed out, and so did every pass of compaction.

## Cause

A read was bounded in bytes, and not in blocks. It fetched thousands at once, which pushed the first out of the cache. It then fetched each again, one at a time, and gave nothing until it had them all.

## Fix

A read that has to fetch stops after 64 blocks, or fewer if the cache is small. Such a stream now takes more deliveries. Other reads span few blocks, and are as they were.

## Test

`an_old_quiet_stream_gives_its_first_event_at_once_and_can_be_compacted`

## Cost

By reading, a quiet stream takes a delivery for each 64 blocks or fewer, so at least 63 for those 4,000 events. A read from the cache costs no more, and no format changes.
