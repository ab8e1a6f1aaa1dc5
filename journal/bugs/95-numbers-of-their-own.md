# Bug 95: processes that shared a name, each with numbers of its own, lost events

## How it showed

Two processes wrote under one name to a stream of six segments, with no fault. One had the odd numbers up to 4,000, and the other the even ones. One flush succeeded with 619 events counted as skipped that were never stored,
and the other writer stopped with "the store no longer knows". The same happened with 1 to 2,000 beside 2,001 to 4,000. Yet numbers at equal intervals are promised to be remembered for good.

## Cause

A container has only a scattered part of an opening's numbers, and keeps it until that is acknowledged and one series takes its place ([bug 16](16-used-numbers.md)). But it took any opening's acknowledgement for all of them.
So one that was ahead pushed the scattered numbers of one that was behind into the short history, where they were forgotten. The unsaved events among them were then taken for replays, or refused.

## Fix

An acknowledgement speaks only for its own opening. What other openings have left is set aside (`wire/used_numbers/aside.rs`) until that opening is back, a series covers it, or the container has had to forget higher numbers anyway.
A container does so for eight openings. What is set aside counts against the quota of named writers, and is given up if an append would otherwise be refused.

The limits of bug 16 remain. A number below another's may still be taken for a replay if any of the name's numbers are irregular, if more than eight other openings have left numbers, if the quota is used up,
or in a stream that has only ever had one segment.

## Tests

In `cluster/terms.rs`: `processes_that_have_every_second_or_fifth_number_each_store_all_their_events`, `processes_that_each_have_a_range_of_numbers_store_all_their_events`
and `a_replay_stores_what_a_crash_left_unsaved_below_numbers_that_are_flushed`. The container has `another_openings_scattered_numbers_are_kept_unless_the_room_is_needed`,
and the numbers themselves have `openings_that_take_turns_make_no_number_up_and_leave_no_more_than_was_foreseen`.

The first two fail if nothing is set aside. The third passes even then, and has not been seen to fail.

## Cost

The protocol and a container's log and snapshots changed, and each append's record is a byte longer. A burst that an opening has left without a flush may go on counting against the quota after the name's next append, if its numbers are not consecutive and are not replayed.
Each append looks through what is set aside. Speed was not measured.

## What failed on the way

A first form set aside only three series or more. An opening that was stuck on one event, and added one or two in each term, would have got past that.

## Attempt to break it

None yet.
