# 311: A prune beside two runs deleted objects that the next backup needed

**Fixed. It lost data:** a backup that was confirmed as saved lacked four objects. Seed 71001119 of the `restore` storm found it, at df800277, after about 1,100 others had passed. No release had it.

It needs two programs that back up to one location at once, and a prune.

1. Run A saved its progress late, after run B had chosen where to go on from.
2. Run C went on from that progress, and so needed A's newest objects.
3. B's backup arrived late too, and became the newest. It needed none of those objects.
4. A prune listed C's progress, which named them, but C had replaced that index before the prune could read it.

The prune took an index that was gone to need nothing. So A's objects looked like garbage: they were older than the newest backup, and no index needed them.

## The fix

Reading again whenever an index has gone would mend this seed, but not the fault. A run may delete its own last index before the next run, which has built on it, has written any.

So a prune now deletes only what is older than its *horizon*, a backup that every live run must have seen. That is the newest backup, unless a later run has begun. It is then the third newest, and with fewer than three no object is deleted.
A prune also starts again if a later run has begun between its two listings, or if its newest backup was not in the first.

The test is `a_prune_spares_what_a_run_took_from_an_index_that_has_since_been_deleted`.

## What is left

Only a run's last index can arrive unseen. So the horizon is wrong only if each of the three newest backups is the last of a different run, and each arrived after a later run had begun.
That has since been fixed, as [bug 505](505-prune-beside-late-backups.md).
