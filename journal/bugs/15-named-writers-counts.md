# Bug 15: a named writer's counts were wrong, in both directions

## How it showed

Two processes wrote the same numbers under one name, with no fault. In about half of all rounds they said that they had stored more events than there were, and sometimes fewer.
One process alone counted as stored an event that had been thrown away, after a planned move or one lost answer. The guarantees had gained three exceptions in place of a fix.

## Cause

A mark says that an event is stored, but not by whom. When the answer that said so was lost, overtaken or still on its way, the writer guessed.

## Fix

The container counts. Each opening of a name draws a random id, which goes with its appends. The record of a stored append adds its events to that opening's counter
(`host/state/marks/counters.rs`), and every answer brings the counter. The writer adds up its containers' counters to get `stored`, and the other acknowledged events are `skipped` (`client/writer/tally.rs`).
An event is acknowledged only by an answer from after it was stored, so that is exact once all are acknowledged. Before then, each count is a lower bound.

A container keeps eight counters for a name, and drops the oldest for a ninth. It remembers the highest event that a dropped counter had counted. An event is left out of both counts
only if a copy of it went unanswered, eight other openings have stored events in that container since its writer was opened, and its number is no higher than that.
Rust (`NamedWriter::uncounted`, which replaces `presumed`) and Python (`WriteCounts.uncounted`) then say how many there are, HTTP answers 504, and the command exits with 4.
To know even those, a container would have to remember every opening for ever, since any of them may be a paused process that is yet to ask.

Counters with the stamps and the expiry of anonymous writers' marks were considered. They would have made the counts depend on clocks, and on other names' traffic.

## Tests

- The six reproductions, in `two_lives.rs`, `one_name_twice.rs` and `edges/counts.rs`, unchanged. The model of the store that the first two run against now has counters.
- `of_two_processes_that_are_turned_down_at_first_one_counts_the_event_as_skipped` is the test that had datagrams turned off, with the default settings.
- `lives_that_write_at_once_count_exactly_unless_they_are_too_many_and_never_count_too_much` has up to 14 openings, with lost and reordered answers, and scales.
- `an_event_is_left_uncounted_only_if_its_answer_was_lost_and_its_counter_dropped` and `a_name_keeps_counters_for_only_its_latest_openings_and_says_what_it_has_dropped` test the bound.
- The simulator's named terminals now have a twin that races them under the same name. Each opening gives its events a time of its own, so the checker sees who stored each, and judges every count (`check/counts.rs`).
  It passed 600 fresh seeds: `anabranch-sim pipeline --seed 9200000 --seeds 300` and `anabranch-sim redelivery --seed 9300000 --seeds 300`.

`http/uncounted.rs` makes HTTP and the command meet an uncounted event on real processes, and `test_an_event_that_cannot_be_counted_is_in_neither_count` does so for Python.

## Cost

The protocol and the container's log and snapshots changed. A named writer's append is about 11 bytes longer and its answer about 5, and an anonymous writer's are 1 longer.
A name takes up to 256 bytes more of a container's memory once eight openings have written there, which is inside the 2 KB that each writer is allowed. Speed was not measured.
A container accepts one name for every 8 KB of a log server's budget, where it was 2 KB. That lowers the total of 400,000 if the budget is under 3.2 GB.
Counts that are read while some events are on their way can lag behind the acknowledgements, and the difference is in `uncounted`.

The planted bug `http-counts-presumed` went with the code that it changed. `http-counts-guessed` takes its place, and `appends-counted-for-events` is new.

## What failed on the way

The first random test never had a counter dropped, since one opening ran ahead and stored everything. Its openings now keep abreast.

## Attempt to break it

An independent review read the counters and the writer's sums against lost, repeated and late answers, scales and dropped counters, and found no wrong count. It added the tests of HTTP, the command and Python, which passed as they were.
The counts are published before an event is acknowledged, so a caller who waits for each event before the next never sees them lag. One who has others on their way may, and then `uncounted` is not 0.

It found that the limit on names no longer kept snapshots within a log server's budget. That limit allowed for 40 to 60 bytes each, and with its counters and used numbers a name can take 550.
Three full containers would have had snapshots of four fifths of the budget, where a log may stop above a quarter. The limit is lower now. `three_containers_that_are_full_of_the_largest_names_fit_in_a_log_servers_budget` fails with the old one.

The review also checked the model of the store in the writers' tests. It has gained counters, and its rules on marks and the tests' seeds are as they were.

With terms, a second review required that the counts of three racing processes add up, through faults and scales, and found none wrong. See [bug 16](16-used-numbers.md). Events that [bug 95](95-numbers-of-their-own.md) lost were counted as skipped.
