# Bug 16: a used number was stored again if its key was in another segment

It is fixed for every number that has been flushed, and so for every HTTP request that has had a 200. Two narrower cases are **open**: see the end of "Fix".

## How it showed

In a stream of several segments, a named writer stored number 1, was opened again, and wrote number 1 with another key. That was stored too, and counted as stored.
Over HTTP, the numbers 5, 5, 5, 4 and 1 with five keys were all stored.

## Cause

A mark speaks only for its own segment's keys. It cannot speak for others, since after a crash a replay must fill in lower numbers that other segments lack.

## Fix

A name now has a few ranges of numbers that are *used*, whatever the key (`wire/used_numbers.rs`). A range runs from one opening's first number to one up to which all its events are stored.

- A flush records its range in the name's primary container, and returns once that is durable. The call names the generation, so a late copy does nothing to the name's next use. The controller has no part in it.
- Each stored append records its opening's range so far in its own container, at no further cost. And a mark is always the number of a stored event. So a writer that waits for each acknowledgement needs no flush.
- An opening reads all of those with its marks, and skips what they cover.
- The HTTP gateway flushes before each 200. It keeps writers open, so before each request it asks the primary for the highest number flushed, and skips up to that, as its contract says.
- A stream that has only ever had one segment needs neither call, since its one mark speaks for every key.

One watermark would have been simpler, but it would skip events that are not stored: an opening that begins at 10 would vouch for a 7 that an earlier one left unsaved. Ranges leave that gap open.
A container keeps four. A fifth closes the lowest gap, which can lose an event only if later openings broke the rule to begin with whatever is not known to be saved.

Two cases remain. In both, one number is given two keys in different segments, and both events are stored and counted as stored.

1. **The number is stored after the second writer was opened** (over HTTP: before the first request has had its 200). Two containers each get one of the two events. To store only one, they must hear from each other or from a third
   before they acknowledge. But appends are promised to go on in any log that has an owner and a quorum, whatever has become of the others. The two cannot both hold.
2. **The number was on its way together with others, and was never flushed.** Any subset of such numbers may be stored, so a container would have to keep each one, and a client's buffer holds hundreds of thousands. That is possible only with a far
   larger quota for each name, or a limit on the events in flight. It was not built. It would not close the case either, since a dead process's append may arrive after the next opening, which is case 1.

## Tests

- `a_used_number_is_skipped_whatever_its_key_in_a_stream_of_several_segments`, unchanged, and the others in `used_numbers.rs`, which cover gaps, scales, forgetting, and a replay below a higher flush.
- `a_number_at_or_below_one_that_is_saved_is_skipped_whatever_its_key_and_its_host`, over HTTP on real processes.
- `a_late_flush_uses_up_no_number_of_the_names_next_use`.
- In the simulator's storms, a replay now sometimes gives a flushed number another key and payload, which must never appear.
- Expected to fail: `a_number_is_stored_once_though_two_writers_that_are_open_at_once_give_it_different_keys` and `numbers_that_were_on_their_way_together_and_never_flushed_are_skipped_whatever_their_keys`.

## Cost

In a stream of several segments, a named writer's flush takes one more write to a log, and a named HTTP append takes three in turn where it took one. The time was not measured.
Both wait while the name's primary container is away or its log is full. Acknowledgements of single events do not. A flush that gives up there is of the unknown kind, though its events are saved.
The protocol and the container's log and snapshots changed. An append carries its opening's first number, and a name takes 96 bytes more of a container's memory.

## What failed on the way

`an_append_in_doubt_is_answered_as_unknown_and_its_prompt_repeat_is_stored_once` takes the quorum away and expected a 504. In a stream of several segments the gateway now fails before it has sent anything, and truly says 503.
The test keeps its 504 on a stream of one segment, where the append is still in doubt, and a new test has the same steps with four segments and expects the 503.

## Attempt to break it

Not yet made.
