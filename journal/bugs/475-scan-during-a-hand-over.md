# Bug 475: a scan during a hand-over left out half of the balances

## How it showed

An independent test of the Rust client found it. At a tick where the worker listed all keys, a scan gave 49,656 of 100,000 balances, and that sum was committed.

## Cause

The scan passed over keys that were granted and not yet restored. It also missed keys whose state had been dropped for a release that was not yet answered.

## Fix

In both cases the scan fails as `get` does. Holding ticks back until the restore ends was rejected, since a long restore would stop commits.

## Tests

`a_scan_during_a_hand_over_gives_every_key_that_the_worker_lists_or_fails`.

## Cost

A stage that scans at ticks must allow for that error.
