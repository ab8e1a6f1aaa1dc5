# Bug 2602: pages of a topic lost and repeated records

Found by an independent test. With pages from several hosts, 47 of 100 readings of a compacted topic left out records, and 98 repeated some.

## Cause

A reader whose start was past its `until` in some segment ended its opening with a seek to its own public position. That has the *markers* that say how far it is into a batch, so the cursor took a marker for a place to read from. In a base the false place then moved on by itself, and `add_marker` dropped later markers in silence.

## Fix

A cursor is moved only to an `Unmarked` position, which can be made only by taking the markers out, or from a cursor. A marker that has no room is logged. It costs a copy of the position at each seek.

## Tests

`a_start_inside_a_batch_stays_exact_though_it_is_past_the_end_in_another_segment`, and with real hosts `pages_from_any_host_and_position_files_give_each_event_once_however_it_was_written`.
