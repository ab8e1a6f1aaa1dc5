# Bug 479: a missing stream made good events dead letters, and a refused `pop` was committed past

## How it showed

A review suspected both, and an independent test reproduced them. A block wrote to a missing stream through a `TaskGroup`, and all 200 good payments became dead letters. Elsewhere, 39 refused deletions were committed past.

## Cause

The block judged only the outermost exception. A deletion failed in its lookup, which did not count as a change.

## Fix

The extension notes in the block any failure of its calls that is no fault of the event's, and then allows no letter. Groups and causes of exceptions are searched too, for other calls of the client. The lookups of `pop`, `del` and `setdefault` count as changes.

## Tests

`test_a_missing_stream_makes_no_dead_letter_however_its_error_is_wrapped`, `test_a_change_that_is_refused_in_its_lookup_leaves_its_batch_unfinished`.

## Cost

None.
