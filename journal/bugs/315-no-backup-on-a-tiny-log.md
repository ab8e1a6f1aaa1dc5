# 315: On a tiny, busy log a standby took no backup

**Partly fixed. The rest is open, and has no test yet.** It loses nothing, and the standby warned that it was falling behind. Seed 71011423 of the `restore` storm found it.

Four log servers had 512 KB each. For 150 s after the storm, no backup was completed: `TakeBackupCut` kept ending with "the server gave up on the request". Commits went on, at about 13 a second, and clients were often told that the controller's log was far behind.
The controller's log rolled 642 times in the last 136 s, between sets of two and three servers. One server ended with under a third of the others' free room.

## The first cause, which is fixed

In that storm a log's member may lag only a little before it is left behind. Its late answers still counted towards the quorum, and so could leave the other two behind as well.
The controller then had no quorum until the next roll, and dropped its callers. That happened about once a second, which was less than a cut took.

Such answers are now ignored. `late_answers_of_a_member_that_was_left_behind_cost_no_quorum` failed before.

## What is left

With that change alone applied to f66b026a, the standby's calls at this seed were given up 0 times, where they had been 119 times. But it still completed no backup.
A stream was created and deleted about twice a second. Some cuts failed since a stream was deleted meanwhile, and others timed out, probably since a backup's cut waits until every stream is published.

Today's simulator draws another course from the seed, so its passing shows nothing.
