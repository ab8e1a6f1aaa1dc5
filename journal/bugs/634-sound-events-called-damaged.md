# Bug 634: a read up to a position in a base reports damage

An independent test of compaction found it in release 0.2.0, on real processes.

## How it showed

Just after a pass, a read from an earlier cut up to another reader's position failed with `an event is cut short`.

## Cause

A place in a base can be an event's offset plus one. The cursor took that as the end of a leg in the stream's own segment, so the host sent the event's first byte.

## Fix

Keys that are to stop in the base are read from the base. A reader that stopped there also took over the other reader's claim to need no older tombstones, and now keeps its own.

## Test

`a_read_up_to_a_position_in_a_new_base_reports_no_damage`

## Cost

By reading, a reader looks through the places of its end once more when it seeks. A read that is to stop in a base now looks that base up, even while the stream's own segments still have the events.
