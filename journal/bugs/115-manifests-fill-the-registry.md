# Bug 115: the containers' manifests can fill etcd's quota

This is fixed. The manifests of [bug 11](11-old-copy-of-storage.md) caused it. It would have stalled the cluster, and lost nothing.

## How it showed

An independent review worked out that 30 containers with 200 busy streams each could write 2 GB an hour to etcd, which is its default quota. A full etcd refuses writes, and then no log can be truncated or taken over.

That took a stream's entry for ten bytes. In a young cluster it is nearer four, and it grows with the numbers in it. But the streams need not be busy: idle ones are listed too, whenever one busy stream makes an object.
And an etcd that is compacted hourly, as the documents say, keeps between one and two hours of versions.

In the simulator, 24 containers with 200 idle streams and one busy one wrote 157 KB a second. That is 1.1 GB in two hours, before etcd's own overhead, and it grows with the containers. No real etcd was filled.

## Cause

Each container limited its own rate, to about 20 KB a second. Nothing limited the sum.

## Fix

All containers together write at most 70 KB a second, which is 500 MB in two hours. Each has an equal share, and a write counts for its value and 150 bytes (`container/manifest.rs`).
A container may be 30 s ahead of its share, so bursts do not wait. A new owner starts afresh.

## Tests

In `pipeline`, `manifests_do_not_fill_the_registry_between_two_compactions` measures what the registry is given. It is 57 KB a second with the fix, and the test fails without.

## Cost

An object counts later in a large cluster with many streams, so its events stay longer in the log. Deletions, and a transaction's appends that bypass the log, wait for the same write.
By arithmetic, with 80 busy containers that takes up to 0.2 s if each has a few streams, about 1 s with 200, and about a minute with 10,000. Writers are slowed if the logs cannot hold that much.
An idle container's share is not lent to others. None of this has been measured on real processes.

## Attempt to break it

An independent review wrote 4 MB a second for 40 s to 24 containers with 200 streams each, on budgets of 64 MB, and restarted a host meanwhile. On that one seed, the slowest write took about 70 ms with the limit and without.
It did not check that the limit was reached. Larger clusters, for which the cost above is greatest, were not run.
