# Bug 44: an idle stream's index grows outside every quota

## How it showed

Transactions of many pieces were committed to streams that then fell idle. The container's snapshot grew until the log servers could not hold it, and writes stopped.

## Cause

Index pages were written only as part of an object that had events too, and only once a segment had 256 items of one level. So an idle stream kept its whole index in memory, and a wide one kept 255 items for each segment and level.

## Fix

Every five seconds, a container counts the items that paging could take out of memory. They have the same limit as shadows, which follows from `--budget` and `--memory`.
Beyond it, the streams with the most get an object at once, until half of the limit is left. That object may hold only pages, and a page may be as small as two items.
What cannot be paged out is one item for each segment and level, which grows with the logarithm of the segment's history.

Nothing is refused for this limit, so the index can pass it by what is committed between two looks. While storage is down, nothing is paged out, but no new shadow is tiered either.

## Tests

`cargo test --workspace --test sim growing_index`:

- `commits_to_streams_that_then_fall_idle_do_not_grow_a_snapshot_that_the_log_cannot_hold`, unchanged but for its mark.
- `the_index_of_many_segments_that_each_have_little_is_paged_out_and_can_be_read_after_a_takeover`.

## Cost

A pass over the index every five seconds. Beyond the limit, one more small object for each stream that is paged out, and deeper pages for its readers to open. No format changed.

## What failed on the way

Nothing.

## Attempt to break it

An independent review ran eight seeds with a limit of 40 items, so that each paged out 21 to 32 times, amid power cuts, scales, commits and outages of storage. Every event was read afterwards, in order. It found nothing.
It also ran 120 new seeds of `pipeline`, which has retention, and 101 of which paged out. All passed.
