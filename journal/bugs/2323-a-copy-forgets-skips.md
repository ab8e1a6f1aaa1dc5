# Bug 2323: a group that starts from another forgets its skips

[An independent test](../testing-stages-and-storage.md) found it, on real processes.

## How it showed

1. Stop a stage that has state, and skip an event that it has yet to read.
2. Start a new group with `state_from_group`.

The new group went on from the old one's position, and was given that event. So it crashed on it again, or committed what the operator wanted left out.

## Cause

`begin_load` copied the positions in the sources that both groups read, and not the list of skips.

## Fix

The new group gets the skips in those sources too.

## Test

`a_new_version_passes_over_what_the_old_one_had_yet_to_skip`
