# Bug 16: a used number was stored again if its key was in another segment

It is fixed for every HTTP request that has had a 200, and for flushed numbers unless they have many gaps. Three narrower cases are **open**: see the end of "Fix".

## How it showed

In a stream of several segments, a named writer stored number 1, was opened again, and wrote number 1 with another key. That was stored too, and counted as stored.
Over HTTP, the numbers 5, 5, 5, 4 and 1 with five keys were all stored.

## Cause

A mark speaks only for its own segment's keys. It cannot speak for others, since after a crash a replay must fill in lower numbers that other segments lack.

## Fix

A name now has a few ranges of numbers that are *used*, whatever the key (`wire/used_numbers.rs`). A range has only numbers that some opening has written and seen acknowledged.

- A flush records its opening's ranges in the name's primary container, and returns once that is durable. The call names the generation, so a late copy does nothing to the name's next use. The controller has no part in it.
- Each stored append records its opening's latest range in its own container, at no further cost. And a mark is always the number of a stored event. So a writer that waits for each acknowledgement needs no flush.
- An opening reads all of those with its marks, and skips what they cover.
- The HTTP gateway flushes before each 200. It keeps writers open, so before each request it asks the primary for the highest number flushed, and skips up to that, as its contract says.
- A stream that has only ever had one segment needs neither call, since its one mark speaks for every key.

One watermark would have been simpler, but it would skip events that are not stored: an opening that begins at 10 would vouch for a 7 that an earlier one left unsaved. Ranges leave that gap open.
A container keeps the highest eight, and forgets the lowest for a ninth.

Three cases remain. In each, one number is given two keys in different segments, and both events are stored and counted as stored.

1. **The number is stored after the second writer was opened** (over HTTP: before the first request has had its 200). Two containers each get one of the two events. To store only one, they must hear from each other or from a third
   before they acknowledge. Every named append would then need a second container, and a second write to a log. It was not built.
2. **The number was on its way together with others, and was never flushed.** Any subset of such numbers may be stored, so a container would have to keep each one, and a client's buffer holds hundreds of thousands. That is possible only with a far
   larger quota for each name, or a limit on the events in flight. It was not built. It would not close the case either, since a dead process's append may arrive after the next opening, which is case 1.
3. **The name's numbers have eight or more gaps above the number,** as when they go up in tens. Its range has been forgotten. HTTP is not affected, since it goes by the highest number.

## Tests

- `a_used_number_is_skipped_whatever_its_key_in_a_stream_of_several_segments`, unchanged, and the others in `used_numbers.rs`, which cover gaps, scales, forgetting, and a replay below a higher flush.
- `a_number_at_or_below_one_that_is_saved_is_skipped_whatever_its_key_and_its_host`, over HTTP on real processes.
- `a_late_flush_uses_up_no_number_of_the_names_next_use`.
- In the simulator's storms, a replay now sometimes gives a flushed number, among its last eight, another key and payload, which must never appear.
- `an_event_between_the_numbers_of_many_flushes_is_stored`, `an_event_whose_number_an_earlier_life_passed_over_is_stored` and `flushed_numbers_with_a_few_gaps_are_skipped_whatever_their_keys_and_the_gaps_are_not`.
- Expected to fail: `flushed_numbers_with_many_gaps_are_skipped_whatever_their_keys`, `a_number_is_stored_once_though_two_writers_that_are_open_at_once_give_it_different_keys` and `numbers_that_were_on_their_way_together_and_never_flushed_are_skipped_whatever_their_keys`.

## Cost

In a stream of several segments, a named writer's flush takes one more write to a log, and a named HTTP append takes three in turn where it took one. The time was not measured.
Both wait while the name's primary container is away or its log is full. Acknowledgements of single events do not. A flush that gives up there is of the unknown kind, though its events are saved.
The protocol and the container's log and snapshots changed. An append carries the start of a range, a flush carries up to eight ranges, and a name takes 128 bytes more of a container's memory.

## What failed on the way

`an_append_in_doubt_is_answered_as_unknown_and_its_prompt_repeat_is_stored_once` takes the quorum away and expected a 504. In a stream of several segments the gateway now fails before it has sent anything, and truly says 503.
The test keeps its 504 on a stream of one segment, where the append is still in doubt, and a new test has the same steps with four segments and expects the 503.

## Attempt to break it

An independent review found that the first form of the fix **lost events** in two ways. Both are fixed, and each of the three tests of gaps failed before that.

- A fifth range closed the lowest gap. After twenty openings had each flushed one odd number, 16 of the 20 even ones were acknowledged and not stored. The lowest range is now forgotten instead.
- A range ran from an opening's first number to its last, over any that it had passed. So a partial replay, or a second process with the numbers in between, lost those, even without a flush. A range now ends at each gap.

The price is case 3, in which an event is stored twice only if its caller gives one number two keys. For that reason the storms give another key only to one of a name's last eight events, where they had given it to any that was flushed.

The review read, and found no way to drop an event in, the repeat of a batch after a 504, a writer that has failed, a scale in the middle of a request, a forget, and late copies. Ranges reach only as far as everything
is acknowledged, and belong to one generation. HTTP does skip a number below the highest that has had a 200 though no one has used it, so two callers cannot share a name there. That is what its contract says, and the answer counts it as skipped.
A flush needs neither the controller nor the registry, so that promise holds. It does need the primary container, which is under "Cost".

**The open cases have fixes left to try.** The first form of this file held that case 1 is impossible, but appends are promised to go on only without the registry and the controller, not without other containers.
The primary could record the segment of each number before it is sent, and settle a conflict with that segment's container. That would close cases 1 and 2, at the price of a second write for every named append.
Case 3 cannot be closed in bounded room, since any set of numbers may have been written. It could be with ranges that count against a quota, or that are kept in long-term storage. None of these has been attempted.

The review checked the change to `an_append_in_doubt_is_answered_as_unknown_and_its_prompt_repeat_is_stored_once`. Both forms keep its steps and its last check, and each requires one exact status.

A second review checked the change to the storms. It is **narrower** than their first form, by what case 3 gives up, and a test that is expected to fail covers that. Nothing that they checked before this bug was fixed has been lost.
