# Bug 322: a reader of a compacted stream missed a key after a restore

## How it showed

An independent check found it by reading, and then showed it in the simulator. A backup has a base with the keys `a`, `b` and `c`. Then `a` is written again, and the next base has `b`, `c` and `a`. A reader with an older position gets `b` from that, and the site is lost.
The restored cluster accepted its position, and gave it only `c`. It never got `a`, and was told nothing.

## Cause

The position lies before the backup's cut, so its reader has seen no lost event. But it has passed over an event that a lost one had replaced. A place says after which pass its reader began, and not which bases it has read since.

## Fix

A restored cluster refuses an earlier cluster's position that is part of the way through a base. The reader starts again from the head, as it does when a tombstone has gone. Groups are not affected, since their positions are in the backup.

That also refuses a reader that has missed nothing, as one that is stopped in a base for a planned move. To tell the two apart, a position would have to name the latest base that it has read, and so have a new format.

## Test

`a_reader_that_passed_over_an_event_for_the_sake_of_a_lost_one_is_refused`
