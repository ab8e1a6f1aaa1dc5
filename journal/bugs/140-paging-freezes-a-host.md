# Bug 140: paging the index to the log froze a host for seconds at a time

This is fixed. The fix of [bug 113](113-index-fills-without-the-registry.md) caused it. It lost nothing.

## How it showed

An independent review stopped the registry in the simulator, with a host of 256 MB, and made 3,000 small commits to 128 segments.
Once the index was half full, each round of paging held the container's lock for 7 to 10 s of real time, and was due again a second after it began. That was a development build on a busy machine.
Simulated time stands still meanwhile, so no test noticed. A real host would have served next to nothing.

## Cause

Paging went through all of a stream's runs for each item of its backlog. Each commit leaves a run in each segment, and both numbers grow with the commits. No page can shorten such a run, so the next round had just as much to do.

## Fix

Runs that are too short for a page are left out, and each of the others is looked at once. The same rounds then took 30 to 55 ms.

## Tests

`paging_does_not_go_through_the_runs_that_small_commits_leave`, a unit test, holds the first half of the fix. The time itself has no test, since it depends on the machine.

## Cost

None. A stream's items are now all joined before its first page is written.

## What failed on the way

Nothing.

## Attempt to break it

An independent review found no fault. The unit test fails when short runs are not left out.
A page must not go across two items of the backlog, which `due_log_pages` now sees to by itself. The random test of pages fails without that. With it, an added assertion found every extent within an item.
By reading, a stream that has only short runs no longer has its backlog joined, so it keeps a small item for each of its entries.
