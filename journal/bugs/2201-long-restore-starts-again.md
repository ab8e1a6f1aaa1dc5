# Bug 2201: a long restore started again

## How it showed

A worker that was slowed on purpose had read its state 1.5 times after 22 minutes, and had taken no input. Another worker was deleting keys in the same segment of the changelog.

## Cause

A changelog kept its tombstones for ten minutes. A reader from before one that has gone is refused, and the restore then began again without a word.

## Fix

Each poll says whether its member is restoring, and no pass drops a changelog's tombstones while any member is, or has yet to say. A restore that starts again now logs that. See [loading and restoring state](../loading-state.md).

## Test

`a_changelog_keeps_its_tombstones_for_as_long_as_a_member_restores`
