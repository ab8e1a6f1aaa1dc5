# Bug 2972: a busy partition has a quiet one compacted early

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/settings/2972-busy-partition-compacts-a-quiet-one.py) is expected to fail.

**How it shows.** Once a compacted topic has had `segment.bytes` for each partition in all, a pass covers its quiet partitions too, which Kafka would leave alone. Streams and Quix can then load wrong state. Raise `segment.bytes`.

**Cause,** by reading. `pass_delay` compares the whole topic's bytes with its limit.

**A fix to try.** Judge each partition, or let only `segment.ms` end the wait of a topic with several.
