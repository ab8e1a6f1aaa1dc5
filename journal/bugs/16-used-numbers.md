# Bug 16: a used number was stored again if its key was in another segment

## How it showed

In a stream of several segments, a named writer stored number 1, was opened again, and wrote number 1 with another key. That was stored too, and counted as stored.
Over HTTP, the numbers 5, 5, 5, 4 and 1 with five keys were all stored.

A first fix recorded eight ranges of flushed numbers. It left three cases: two writers that were open at once, numbers that were never flushed, and numbers with many gaps, as when they go up in tens.

## Cause

A mark speaks only for its own segment's keys. It cannot speak for others, since after a crash a replay must fill in lower numbers that other segments lack. And each container decided alone.

## Fix

One opening of a name stores at a time, and it first learns exactly what the others have stored (`client/append/term.rs`).

- An opening that has an event to store begins a *term* at the name's primary container. That answers with the other containers that the name has written to, and the opening fences those too.
  A container refuses the appends of any lower term. An opening that is refused begins another term, after a random pause if that keeps happening.
- Before a term first writes to any other container, it *enlists* it at the primary, which allows that only to the latest term. So no fence misses a container.
- Each append says which numbers it has, and its container keeps them as series at equal intervals (`wire/used_numbers/`). The answers to the fences bring those, and the opening skips what they have.
- Each term has marks of its own. So a number that a crash left unsaved is stored even under a key whose segment has higher numbers. Before, it was acknowledged and dropped.
- The answers to the fences also bring the opening's counters, so its counts stay exact when it loses a term with appends on their way.
- A stream that has only ever had one segment needs no terms while each opening goes on above the last.
- The HTTP gateway flushes before each 200, asks the primary before each request for the highest number flushed, and skips up to that, as its contract says.

The controller and the registry have no part in this. A container keeps in memory every number that is not yet known to be acknowledged, and the highest 24 series of the rest.
Consecutive numbers, or numbers in tens, come to one series however many there are. Irregular ones take a series for every two.

At first a container forgot the others, and that left three cases:

1. An old used number that came with another key was refused, where it should have been skipped.
2. A new event under an old number that had been passed over was **acknowledged and dropped**, or refused.
3. In a stream that had only ever had one segment, so was a new event under any number that had been passed over.

**Old numbers are paged out** (cases 1 and 2). No bounded state could do: there are 2^n sets of numbers below n, and any of them can be written. So a container now loses no number.

- Series that leave memory are written in pages of 12 to 64 (`host/state/marks/old_numbers.rs`). A page may refer to earlier ones, so a name keeps at most eight references, and a lookup among a million pages of rising numbers reads about 20.
- A stream's pages are the bytes of a hidden segment in a hidden stream (`host/state/number_pages.rs`). So the code that logs, throttles, tiers, checks, reads and collects events does the same for them.
  They have objects of their own, since a stream's objects are deleted in order, and one page would keep every later event. While storage is out they wait in the log, and snapshots do not grow.
- An opening asks about any number that a page may have (`client/append/lookup.rs`). It never guesses from the key. "Used" is true for good, and "unused" for as long as its term lasts.
  In a later term it searches only the pages that have been written since.

**A shared mark speaks only for its opening's streak** (case 3, `host/state/marks/streak.rs`). In a stream of one segment, the container remembers which opening last moved the mark, and from where.
An append of any other is stored if it is above the mark and follows nothing unacknowledged. It is answered as stored if its numbers are known to be. Otherwise it is fenced, and its opening begins a term.
A segment that has every key stores an opening's events in order, so the container counts each as a flush. That keeps the HTTP contract through terms and through the first split.

## Tests

- The three that were expected to fail, unchanged: `flushed_numbers_with_many_gaps_are_skipped_whatever_their_keys`, `a_number_is_stored_once_though_two_writers_that_are_open_at_once_give_it_different_keys`
  and `numbers_that_were_on_their_way_together_and_never_flushed_are_skipped_whatever_their_keys`.
- The others in `used_numbers.rs` cover gaps, scales, forgetting, a replay with other keys after a crash, five processes at once, turns without the controller and the registry, and old irregular numbers.
- `a_number_at_or_below_one_that_is_saved_is_skipped_whatever_its_key_and_its_host`, over HTTP on real processes.
- `lives_that_give_each_number_any_key_store_it_once_and_acknowledge_only_what_is_stored` runs the writers against a model of the store. The container's tests cover late fences, enlisting and the quota.
- In the simulator's storms, any replayed number may get another key, saved or not, and also from a twin that races its writer.
- On real processes, `anabranch-audit scenarios used-numbers --seed 1601` kept every promise, with and without security, over 13 faults and some 97,000 events each.
- The three that were expected to fail for cases 1 to 3, unchanged: `an_old_irregular_number_is_skipped_whatever_its_key`, `a_new_event_under_a_number_that_was_passed_over_long_ago_is_stored` and `a_new_event_under_a_number_that_was_passed_over_is_stored_in_a_stream_of_one_segment`.
- `pipeline/old_numbers.rs` looks numbers up after retention has removed their events and the hosts have restarted, while storage is out, and with damaged objects. It also sees the objects collected.
  The container's `tests/old_numbers.rs` compares lookups with the truth, and bounds a name's size and a lookup's reads with 100,000 irregular numbers.
- `processes_that_write_any_numbers_through_faults_store_each_once_and_in_order` races four processes with overlapping irregular numbers, in one segment and in several. It fails if a shared mark answers for any opening.
- The storms no longer excuse any refusal of an old number, and the audit requires that every passed-over number is stored. With paging and streaks, the same audit again kept every promise, with and without security, and 1,000 further `redelivery` seeds passed.

## Cost

These were counted from the code, and no time was measured. In a stream of several segments:

| when | more writes to a log, each with a round trip |
| --- | --- |
| any later append, or an opening that only skips | none |
| an opening's first append | one at the primary, and then one at each enlisted container, all at once |
| a name's first append to a container | one at the primary |
| an append after another opening has stored, as when HTTP requests change hosts | the append that is refused, and then the same as a first append |
| a flush | one at the primary. A named HTTP append takes three in turn where it took one |

- A new term waits while any container that the name has written to is away, and the first append to a container waits for the primary. A flush that gives up there is of the unknown kind, though its events are saved.
- An old number is looked up before it is stored or skipped, 4,096 at a time. That needs a term, and one write to the log of each container that may have it. It may also need long-term storage, and waits while that is out,
  with all the writer's later events. It is refused if the object is damaged or missing. A writer whose numbers are higher than all before never looks anything up.
- Irregular numbers take a few bytes each of the log and of storage, for as long as the name lives. A container makes objects for them as often as for a slow stream, and retention removes none.
  A forgotten name's pages stay until every name of that stream and container whose first page is older has been forgotten too, or the stream is deleted ([bug 108](108-forgotten-names-keep-pages.md)).
- In a stream of one segment, a name whose opening has once gone below another's numbers pays for terms from then on, but not for flushes.
- Processes that write under one name at once slow each other down, and may pause for up to 2 s at a time.
- In any stream, a named writer runs at most 16,384 events ahead of its oldest that is unacknowledged. An append has 32 events at most unless their numbers are at equal intervals, and fewer if they are far apart.
  A flush also writes to each container that was sent an event while more than 16 were unacknowledged.
- A name that stops without a flush in the middle of a burst goes on counting as several until its next append there. In a container that is full of names, such a burst can be refused.
- A container accepts one name for every 16 KB of a log server's budget, where it was 8 KB. So 50,000 names in one container need a budget of 800 MB.
- The protocol, the container's log and snapshots, and the objects changed.

## What failed on the way

The first fix **lost events** in its first form. A fifth range closed the lowest gap, and a range ran over numbers that its opening had passed. An independent review found both, and three tests of gaps came from that.

Since that fix, the gateway fails before it has sent anything if the quorum is away in a stream of several segments, and truly says 503. So `an_append_in_doubt_is_answered_as_unknown_and_its_prompt_repeat_is_stored_once` keeps its 504
on a stream of one segment, and another test has the same steps with four segments. The review checked that change.

A second reading of terms found two faults, each of which now has a test:

- With the controller away, a writer that had fallen far behind went on with the segments that it knew, and could refuse a true replay as too old. It then waited, and since paging it needs no controller (`a_true_replay_of_old_irregular_numbers_in_unknown_segments_waits_for_the_controller_and_is_not_refused`).
- The first term wiped the mark that had stood for a flush while the stream had one segment, so HTTP could store a number below one that had had a 200. That mark now counts as flushed
  (`a_writer_that_skips_all_that_is_flushed_skips_a_gap_below_a_flush_from_before_the_first_split`).

Keeping every number in memory, against the quota, was tried and undone. A writer with timestamps for numbers, which kept every rule, was refused after about 41,000 events.

Terms in every stream of one segment cured case 3, but were left out. They cost a write for each opening and each flush, broke the HTTP contract for a number that was saved and not flushed before the first split, and needed another setup for eight older tests.

At first a lookup began afresh in each term. On slow storage, an opening with an old number then never got a turn while another kept writing
(`an_opening_that_must_look_its_number_up_in_slow_storage_gets_its_turn_while_another_keeps_writing`).

Claims on ranges of numbers were considered in place of terms. They would let two processes store different numbers at once, but a container would need a fence for each range, and so state without a bound.

## Attempt to break it

An independent review attacked paging and streaks, and found no event lost or stored twice, and no wrong count. It ran these, in the simulator unless it says otherwise:

- 620 storms of five processes on two names, with overlapping irregular numbers and any keys, while a third name was forgotten again and again. Hosts crashed just after a put of pages, and log servers lost power.
  Storage was out, slow, or flipped bits and cut reads short. Some streams were scaled, and some retained nothing. The last 260 had lookups that search only newer pages, and the last 60 the manifests of bug 11. One bad read stops a writer that needs that page, with a refusal.
- 300 runs of 25 names each in a stream of one segment, with three processes on lossy links, numbers up to the highest there is, and a split.
- A log that filled with irregular numbers while storage was out and hosts restarted 40 times, with budgets of 1 to 8 MiB. Writes resumed unaided.
- A lost object of pages. The lookup was refused, the check of [bug 11](11-old-copy-of-storage.md) named the object, and forgetting the name ended the alarm.
- Two million timestamps. Their pages took 12 MB, and a lookup read at most 16.
- On real processes with security: each HTTP batch at once through three hosts, across a restart and a scale, and then replays through the library by the same client and by another with the same name.

It found three faults:

- An old number starved behind a process that kept writing. That is fixed, as told above, and the review's twelve cases now end.
- A lookup went on after its caller had left, however many pages it had to read, and all clients' lookups took turns as one client. It now ends with its caller or its container, and uses its own client's share
  (`a_lookup_reads_no_more_once_its_caller_has_left`, `a_lookup_of_old_numbers_does_not_wait_for_those_of_each_of_another_clients_streams`). The call is now a stream of one reply. Nobody else has attacked this repair.
- A lookup can read every page: [bug 111](111-lookups-read-every-page.md), which has since been fixed.

It only read the salvage, which looks nothing up, and did not run Python. From reading: pages do not wait for the throttle, though the appends that cause them do, and a lookup that takes longer than a writer's deadline keeps nothing for the next try but what is in the cache.

Before paging, an independent review ran terms in the simulator, with and without datagrams. It did not run them with security, over HTTP or on real processes.

- Three processes replayed the same 3,000 numbers in bursts, reopening as they went, with consecutive, evenly spaced and irregular numbers, and with true or random keys. Hosts were killed and paused, clients were paused and cut off one way or both,
  and the stream was scaled. Over 30 seeds each number was stored once, keys stayed in order, and the counts added up. So they did with 40,000 irregular numbers and two crashes.
- A writer with events in doubt came back after all its segments had been forgotten ([bug 65](65-old-segments.md)), and after a stale opening, a new one or both had taken its term. All eight cases were exact, and the name could then be forgotten and used again.
- Processes with numbers of their own **lost events**: [bug 95](95-numbers-of-their-own.md). A distant process never got a turn: [bug 96](96-no-turn.md).
- From reading only: an opening with a map so old that only the stream's first segment was remembered took the stream for undivided, and might have hung once it began a term. Forgotten segments now count too
  (`an_opening_needs_a_term_though_only_the_first_segment_is_remembered`).
