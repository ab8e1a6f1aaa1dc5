# 315: On a tiny, busy log a standby took no backup

It lost nothing, and the standby warned that it was falling behind. Seed 71011423 of the `restore` storm found it.

Four log servers had 512 KB each. For 150 s after the storm, no backup was completed: `TakeBackupCut` kept ending with "the server gave up on the request". Commits went on, at about 13 a second, and clients were often told that the controller's log was far behind.
The controller's log rolled 642 times in the last 136 s, between sets of two and three servers. One server ended with under a third of the others' free room.

## The first cause

In that storm a log's member may lag only a little before it is left behind. Its late answers still counted towards the quorum, and so could leave the other two behind as well.
The controller then had no quorum until the next roll, and dropped its callers. That happened about once a second, which was less than a cut took.

Such answers are now ignored. `late_answers_of_a_member_that_was_left_behind_cost_no_quorum` failed before.

## The second cause

With that change alone applied to f66b026a, the standby's calls at this seed were given up 0 times, where they had been 119 times. But it still completed no backup.
A stream was created and deleted about twice a second. Some cuts failed since a stream was deleted meanwhile, and others timed out, probably since a backup's cut waits until every stream is published.

Today's simulator draws another course from the seed, so its passing shows nothing.

A directed test has a leader 100 ms from its host, and twenty clients that keep creating streams. No backup was taken in 15 s, since some stream was unpublished each time that the cut's call woke.

A cut that wakes to find another stream unpublished now has clients' creations and scales wait until it has begun. After a deletion has spoilt a cut, others wait until the next has ended and a second more, where they waited one second in all. Neither wait exceeds 5 s, and a stream that is stuck causes only one.

`streams_that_keep_being_created_scaled_or_deleted_starve_no_slow_cut` failed before, in its first case. That this was the seed's cause is inferred.

**Cost and limits.** A creation or a scale can take up to 5 s longer beside a backup. The leader's own scales, and groups' new changelogs, do not wait. A cut that takes over 5 s can still be overtaken.
