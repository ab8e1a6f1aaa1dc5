# 569: Clearing state deleted a reader of the changelog that had caught up

**Fixed.** An independent test of groups found it.

## How it showed

`group reset --clear-state` deleted a stopped group that had read all of the changelog. That started again at the tail, and got none of 100 later changes.

## Cause

The changelog counted as a stream that the caller had named, whose readers may go if they have nothing to lose.

## Fix

A reset names nothing for deletion, so any reader of the changelog refuses it.

## Tests

`state_is_not_cleared_under_a_stopped_reader_of_the_changelog_that_has_caught_up`

## Cost

The reading group must be deleted first.
