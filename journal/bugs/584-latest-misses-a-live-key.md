# Bug 584: `latest` missed a live key

## How it showed

An independent test paused a host beside compaction or retention, and got no event, several, or a 410.

## Cause

HTTP found the last event, and then read it again up to the old cut. `Stream::latest` had a like mistake, by reading: it followed a head that retention had moved past its cut.

## Fix

Both use `client/src/reader/last.rs`. It keeps the last event, and begins again with a new head and a new cut if it is overtaken.

## Tests

`a_live_key_has_one_latest_event_wherever_retention_overtakes_the_search`.

## Cost

HTTP copies each of the key's events, and counts the request as a reader for each 2 MiB of the largest.
