# Bug 634: a read up to a position in a base reports damage

It is open. An independent test of compaction found it in release 0.2.0, on real processes.

## How it showed

Just after a pass, a read from an earlier cut up to another reader's position failed with `an event is cut short`.

## Cause, by reading

`client/src/reader/base.rs` makes a place at an event's offset plus one. `reader/cursor.rs` takes that as the end of a leg in the stream's own segment, so the host sends the event's first byte.

## Test

`a_read_up_to_a_position_in_a_new_base_reports_no_damage`, in `sim/tests/compaction/readers.rs`, is expected to fail.
