# Bug 2715: a partition's new leader needs long-term storage

An independent test killed a partition's host while the storage was away. Produce got no answer until the storage was back, though a native write did.
A new leader must count the partition from its checkpoint or its head before it stores a batch, and both soon lie only in the storage.

It is open, and no fix was built. The container would have to keep each partition's end and its recent producers, through merges, seals and backups.
`a_new_leader_takes_a_batch_without_long_term_storage` is expected to fail.
