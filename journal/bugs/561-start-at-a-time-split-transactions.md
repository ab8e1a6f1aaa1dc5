# 561: A group that started at a time got half of some transactions

**Fixed.** An independent test of suspected bugs found it.

## How it showed

Twelve of twelve groups that began at a time, or were reset to one, booked credits without their debits. The two were written 20 ms apart.

## Cause

Each segment was searched alone, by its events' own times. A transaction's events have different times.

## Fix

The time's position is found as before, and then one cut of all sources is taken. The lowest commit between the two is found, and each key is moved back to its first event of that commit or a later one, through sealed segments too.
A new call to hosts, `FindCommit`, answers both questions from the index. A base of compaction has no such index, so it is read.

A start at a recorded cut would have been simpler, but only streams with retention record any.

## Tests

`a_start_or_a_reset_at_a_time_goes_back_to_the_first_transaction_that_has_such_an_event`, `a_group_that_starts_at_a_time_among_compacted_events_gets_whole_transactions`

## Cost

Making or resetting such a group takes a cut and a few calls for each segment. It reads the whole index after the time if no transaction wrote there, and the base if the time lies in it.
Hosts of 0.2.0 lack the call, so it fails until they are upgraded. Groups that exist pay nothing.
