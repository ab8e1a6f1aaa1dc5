# Bug 111: a lookup of an old number can read every page

It slowed a named writer, without a bound, and lost nothing. Before numbers were paged out ([bug 16](16-used-numbers.md)), such a writer could lose events.

## How it showed

An independent review had two processes write irregular numbers under one name in the simulator, each in a range of its own, ten events at a time. Every write of the lower one read all the name's pages:
194 after 200 rounds, and 1,194 after 1,200. They are read one after another, and that took up to 1.1 s with storage at 20 ms and most of them in the cache. No write failed. One with a deadline would in the end.

## Cause

A reference to a page says only what its lowest and highest numbers are. Pages are filled in the order of eviction, so each has numbers of both processes, and spans all that the lower one has yet to write.

## Fix

A name's pages are sorted in the background, as in an LSM tree (`state/marks/page_sort.rs`, `container/page_sorts.rs`). Once twelve fresh pages overlap earlier ones, they are merged into one tree in which the numbers rise,
together with any earlier such tree that is not over twice as large. So a lookup reads the few fresh pages, and one path in each of logarithmically many trees.

The new pages are appended to the hidden segment, and one last record puts them in the place of the old. A sort that a takeover interrupts leaves only garbage, which [is collected](108-forgotten-names-keep-pages.md).
A lookup whose pages are truncated under it begins again.

Sorting the series as they are was not enough. Any two numbers make a series, so one could span both ranges, and the test still read 176 pages. Short series are now taken apart.

Leaving a reference's widest gaps out was rejected, since it helps only with as many ranges as it has gaps. Long series at equal intervals that lie across one another still overlap after a sort, and a lookup reads each page that has one.

## Tests

In `cargo test -p anabranch-host --lib old_numbers`:

- `a_lookup_reads_few_pages_though_two_processes_have_ranges_that_are_far_apart` was expected to fail, and passes. The next test has a hundred ranges, and limits what is written too.
- `no_number_is_lost_or_made_up_by_a_sort_and_little_garbage_is_left` mixes the steps of sorts with writes, restarts and forgotten names.

In `pipeline`, `lookups_stay_short_while_two_processes_write_in_ranges_that_are_far_apart` has real writers, and a container that sorts by itself. The test after it has a lookup that must begin again.

## Cost

Irregular numbers, even ones that only rise, go through the log and into storage several times. Those writes keep out of the log's reserve, but are not throttled. A sort holds up to 6 MB, one at a time in each container.
A container's log has two new records. Its snapshot, and the references in a page, changed.

## Attempt to break it

An independent review ran about 370 seeds in the simulator, with over 8,000 sorts and about 500 lookups that began again. Three names wrote scattered, regular and far-apart numbers under changing keys, one from two openings at once, and two were often forgotten.
The stream scaled, storage slowed, and hosts lost power, were paused or were cut off just after a page was read, written or sorted. Every number was in the stream exactly once, every count was right, sorts came to an end, and no page outlived the names.
With a planted bug that dropped the pages written during a sort, 4 of the first 10 seeds failed.

`a_lookup_whose_pages_are_rewritten_under_it_still_finds_its_number` fails if the lookup does not begin again.

The check that a name has not been forgotten and opened again during its sort was only read. No test fails without it, since the sort's next read nearly always fails first. Retention and real processes were not part of these runs.
