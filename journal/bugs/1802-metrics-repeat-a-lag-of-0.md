# Bug 1802: the metrics repeat a lag of 0 for a second

## How it showed

Five groups were asked for their lags just after an acknowledged write or commit, through scales and 26 kills and pauses of nodes.
None of 6,552 answers to the Python client and the HTTP API was 0, but 817 of 3,144 from `/metrics` were.

## Cause

`Lookout::view` serves one view to the metrics and the status page for a second, so that watchers cannot load the leader. [The check of a lag of 0](../whole-or-refused.md#a-lag-of-0) was made when the view was taken.

## What is left

It is open. A request could wait for the next view if the last has a lag of 0. That would ask the leader no more often, but would delay such a scrape by up to a second.
