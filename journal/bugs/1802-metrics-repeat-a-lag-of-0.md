# Bug 1802: the metrics repeat a lag of 0 for a second

## How it showed

Five groups were asked for their lags just after an acknowledged write or commit, through scales and 26 kills and pauses of nodes.
None of 6,552 answers to the Python client and the HTTP API was 0, but 817 of 3,144 from `/metrics` were.

## Cause

`Lookout::view` serves one view to the metrics and the status page for a second, so that watchers cannot load the leader. [The check of a lag of 0](../whole-or-refused.md#a-lag-of-0) was made when the view was taken.

## Fix

A view that has a lag of 0 serves only the requests that came before it was begun. A later one waits for the next view, which all that wait share. So the leader is asked no more often than before.
Views are numbered, since a clock that is too coarse or is set back could not tell which came first.

## Cost

A scrape that follows another within a second waits for the rest of that second, if some group had caught up.

## Test

`the_metrics_show_no_lag_of_0_after_a_write_and_watchers_still_share_their_views`. The mutant `metrics-repeat-a-lag-of-0` restores the bug.
