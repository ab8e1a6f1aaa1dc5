# Bug 2705: a host collapses beyond about 1,900 partitions

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/sizes/2705-many-partitions-collapse-a-host.py) is expected to fail.

**How it shows.** A host that serves over about 1,900 Kafka partitions, or 1,024 with 2 GB of memory, stores only a part of even a small load. Allow for a failover when you count them.

**Cause,** by reading. The listener evicts the follower that was used least lately, even one that has writes or fetches waiting. Consumers go round their partitions, so nearly every use misses.

**A fix to try.** Keep each partition's end, which is small, share a subscription among a segment's partitions, and evict nothing that is in use.
