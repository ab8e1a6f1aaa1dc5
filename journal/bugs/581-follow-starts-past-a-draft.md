# Bug 581: a follower's first position was past unsent events

## How it showed

An independent test of the interfaces followed within 250 ms of a full page. A reader that went on from the first line missed 1,000 events.

## Cause

The follower took over an idle reader that had drafted the next page, and was told that reader's position.

## Fix

The first line gives the draft's start.

## Tests

`a_follower_that_takes_over_a_drafted_page_starts_where_it_asked`.

## Cost

None.
