# Bug 1302: a named HTTP append needs a controller

An independent test of the interfaces found it in release 0.2.0, on real processes.

## How it showed

Without a controller, a repeat got 503, and so did the next number at another host. After a failed repeat, the next number failed at the same host too.

## Cause

Each of those opens the writer again, which asked the leader for the map and the history.

## Fix

A client keeps the last map and history of each stream. If the leader does not answer, an opening [traces](1301-appends-need-a-controller-after-a-scale.md) the present segments from those. A gateway fetches them when it first opens a stream for a token that may write.

## Test

`a_named_append_needs_no_controller_at_another_host_or_as_a_repeat`.

## Cost

Such an append takes 5 to 7.5 s. A gateway's first use of a stream makes two more calls to the leader.
