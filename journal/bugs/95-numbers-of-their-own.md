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

That only made it rarer. With thirty processes, more than eight openings with numbers set aside, a full quota, irregular numbers or a stream of one segment, a number below another's was still taken for a replay.
The rule now is that **a number is skipped only if a container says that it has it**. What leaves memory is paged out and looked up, and a shared mark speaks only for the opening that moved it: see [bug 16](16-used-numbers.md).
Setting numbers aside now only saves lookups.

## Tests

In `cluster/terms.rs`: `processes_that_have_every_second_or_fifth_number_each_store_all_their_events`, `processes_that_each_have_a_range_of_numbers_store_all_their_events`
and `a_replay_stores_what_a_crash_left_unsaved_below_numbers_that_are_flushed`. The container has `another_openings_scattered_numbers_are_kept_unless_the_room_is_needed`,
and the numbers themselves have `openings_that_take_turns_make_no_number_up_and_leave_no_more_than_was_foreseen`.

Before paging, the first two failed if nothing was set aside. The third passed even then, and has not been seen to fail.

`thirty_processes_that_each_have_every_thirtieth_number_store_all_their_events` was expected to fail until numbers were paged out. `processes_that_write_any_numbers_through_faults_store_each_once_and_in_order` adds irregular numbers, faults and streams of one segment.

## Cost

The protocol and a container's log and snapshots changed, and each append's record is a byte longer. A burst that an opening has left without a flush may go on counting against the quota after the name's next append, if its numbers are not consecutive and are not replayed.
Each append looks through what is set aside. Speed was not measured. Bug 16 has the cost of paging.

## What failed on the way

Telling from bounded state whether forgotten numbers were written in rising order was considered. It cannot tell a true replay from a later process with lower numbers of its own, so it would only have made the loss rarer.

A first form set aside only three series or more. An opening that was stuck on one event, and added one or two in each term, would have got past that.

## Attempt to break it

[Bug 16](16-used-numbers.md) has the attempt on paging. Before that, an independent review ran these on a few seeds each, in the simulator unless it says otherwise.

- **Thirty processes with numbers of their own still lost events,** with no fault: about 2,600 of 18,000. A container kept 24 series, and took what lies below those for replays.
  Every flush succeeded, and most of the lost events were uncounted, not skipped. Twenty processes lost none. Before terms, two processes lost half, and thirty nearly all.
  This was the limit of [bug 16](16-used-numbers.md), though each process's numbers are at equal intervals, and paging has since cured it.
- The same limit refused one of two processes that had every second number and were opened anew for every two events. Before terms, half of the events were dropped there.
- **Terms had made one case worse, which is fixed.** Three openings wrote consecutive numbers in random turns, as HTTP gateways do. Each one's own numbers were irregular, so the containers forgot some, and a replay with other keys was refused.
  An opening now joins its numbers to a range that covers them all (`consecutive_numbers_that_openings_have_written_in_turns_are_skipped_whatever_their_keys`, which fails without that).
- Cancelled flushes lost nothing in a stream of several segments. On a full quota, before the fix of [bug 106](106-bursts-take-the-place-of-names.md), bursts were refused and nothing was skipped.
- Up to eleven copies of each request went through three stand-ins for gateways, and were cancelled at random, across a crash and a scale. Each event was stored once.
- So it was on real processes with security, in key order: twelve copies of each HTTP batch at once through three hosts, four of them with short timeouts, across a scale and a killed host.
  That one run had an unreleased change that gives terms to streams of one segment too, and not the fix above.
