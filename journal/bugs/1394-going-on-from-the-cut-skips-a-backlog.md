# Bug 1394: a reader that went on from a backup's cut, as it was told to, skipped its backlog

An independent test of the operator's tools found it, on real processes.

## How it showed

A reader was beyond the backup in one segment, and behind it in another. The restored cluster refused its position, and the error said to go on from the cut. It then never got 1,520 of the 3,000 events that the cluster had. A sink missed 1,230.

## Cause

A position was refused if any of its places lay beyond the cut, and the advice moved all of them. Nothing gave the right place.

## Fix

`Client::rewind_position` takes each key to the earlier of the two. Every interface has it, and the error and the documents name it. It stays a step of its own, since the reader must first undo what it did with the lost events.
It refuses a compacted stream. A pass after the backup may have hidden an event from the reader for the sake of a later one, which is now lost.

## Tests

`sim/tests/restores/rewinds.rs` has readers and a sink, scales on both sides of the cut, and two restores. `cli/tests/backups/rewinds.rs` has the command and HTTP, and `test_rewinds.py` has Python. They use the new call, so none was run before.
The test that found it follows the old advice, and so still skips events.

## Cost

By reading, a rewind makes two or three calls to the controller, of which one may list the streams. Other reads cost no more, and no format changes.
