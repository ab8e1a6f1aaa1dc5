# 564: A sink's empty rows meant a stale head, or today's

**Fixed.** Independent tests of stages, of compaction, of the operator's tools and of suspected bugs each found a form of it.

## How it showed

A running worker whose rows were emptied stored in them the head of the day when it joined. Once retention or compaction had passed that, every later worker failed.
A new worker took them for the present head, and so booked 100 of 10,100 cents after its database was restored. On a group that 0.1.0 had made at the tail, it began at the head.

## Cause

A group without a stored start could mean the head or an unknown start, and each worker looked the head up once.

## Fix

A sink's group stores its start as a position, and a reset to the head [replaces one that is lost](570-undone-reset-moved-a-sinks-start.md). A worker looks it up whenever it is about to fill empty rows. If retention has passed it, or 0.1.0 did not record it, `advance` fails and the rows stay empty.
In a compacted stream the head is as good as the beginning.

Taking the present head under retention was rejected. Rows that were emptied on purpose look just like those of a database that has lost its events, so someone must say where to start, by a reset.
The case that first showed the stale head expects a refill without one, so it and its control now end in that refusal.

## Tests

`empty_rows_are_refused_once_retention_has_passed_the_start_until_a_reset_gives_another`, `empty_rows_are_filled_if_retention_has_passed_no_event`, `a_sink_whose_rows_are_emptied_gets_the_whole_table_though_a_tombstone_has_gone`, `group_that_recorded_no_start_has_none_until_it_is_reset`

## Cost

One or two more queries when a worker starts. Refilling a database from a truncated stream needs a reset, which sets the start only once the upgrade to 0.3.0 is finalised.

An independent check agreed that no right fix can refill emptied rows from the present head. Its own test, which requires a refusal and then the right balance after a reset, passes on real processes.
