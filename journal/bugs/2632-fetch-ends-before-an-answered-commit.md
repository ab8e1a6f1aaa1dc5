# Bug 2632: a fetch gave an end from before an answered commit

An independent test found it. After a commit of 48 MB, librdkafka was told that 12 of 48 partitions had ended before their records, or among them.

**Cause.** A commit is answered once it is merged, and a fetch gave as the high watermark what its follower had counted so far.

**Fix.** A fetch asks for the length of each partition's segment, and waits until that much has been counted. Fetches share those calls. If the container does not answer, a partition without records gets an error that clients retry.
Asking only when a reply is empty would have left the watermark wrong beside records, and asking always would have made every consumer wait for a log write. So the leader of a partition that no transaction has written to makes do with an answer that is 100 ms old.

**Cost.** One round trip to the container for each fetch of a partition that has transactions, or at a host that does not lead it. A native writer's events can be missing from a leader's watermark for 100 ms, and so can a commit whose batches all went through an earlier leader.

**Test.** `a_fetch_that_follows_a_commit_gives_no_end_from_before_it`
