# Bug 111: a lookup of an old number can read every page

**Open.** It slows a named writer, without a bound, and loses nothing. Before numbers were paged out ([bug 16](16-used-numbers.md)), such a writer could lose events.

## How it showed

An independent review had two processes write irregular numbers under one name in the simulator, each in a range of its own, ten events at a time. Every write of the lower one read all the name's pages:
194 after 200 rounds, and 1,194 after 1,200. They are read one after another, and that took up to 1.1 s with storage at 20 ms and most of them in the cache. No write failed. One with a deadline would in the end.

## Cause

A reference to a page says only what its lowest and highest numbers are. Pages are filled in the order of eviction, so each has numbers of both processes, and spans all that the lower one has yet to write.

## Fix

None was tried. A reference could leave out its widest gaps, but that helps only with as many ranges as it has gaps. A cure must sort the pages by number, which means reading and rewriting them.

## Tests

Expected to fail: `a_lookup_reads_few_pages_though_two_processes_have_ranges_that_are_far_apart`.
