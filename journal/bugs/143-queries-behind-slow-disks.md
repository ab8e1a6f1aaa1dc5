# Bug 143: the controller's entries wait behind full batches on a slow disk

This is fixed. It lost nothing. It is what the fix of [bug 107](107-controller-behind-events.md) left.

## How it showed

`a_query_is_answered_within_the_usual_deadline_while_events_queue_for_slow_disks` failed, after other fixes had shifted the simulator's draws. Which change did that was not traced.
Its disks write 1 MiB a second. A query's entry took 8 s to reach a quorum. Meanwhile the controller's log rolled twice, and the copies that it sent again had to wait again, past the query's deadline of 15 s.

## Cause

The controller's entries overtake a log server's queue, but not the batches that are already made. Only their size limited those, and one of 4 MiB takes such a disk 4 s.

## Fix

Events enter a batch only while the batches that wait hold less than the disk writes in 2 s, or less than 1 MiB. The last batch of 1 MiB or more gives the disk's rate. The controller's entries are exempt.

## Tests

That test, in `cargo test -p anabranch-sim --test sim slow_disks`, is unchanged. On seeds 0 to 7, three failed without the fix, and the longest query of the others took 8 to 12 s. With it none failed, and the longest took 4.6 to 6.6 s.

## Cost

By reading, a disk that writes under about 6 MiB a second, or has just stalled, gets smaller batches and more syncs. That was not measured. The first burst on a disk that has just become slow is still limited only by size.

## Attempt to break it

An independent review ran 16 seeds with 37 MB of events, some of 900 KB, while disks hung, synced 3 s late or wrote 0.2 to 1 MB a second, and hosts crashed. Every event was stored once.
Half a minute after the disks were well again, a burst of 24 MB took at most 0.33 s, with the fix and without it. That test is not kept, and timed no query.
