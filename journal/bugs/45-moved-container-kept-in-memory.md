# Bug 45: a container that has moved away stays in memory while one reader is idle

## How it showed

A host with `--memory=200MB` was drained and undrained ten times, while some readers took no events. It grew to 512 MB.

## Cause

A subscription that waited for its reader to make room, or lingered, held its container. So the state and the cache stayed until that reader read or left.

## Fix

Every subscription ends when its container closes, whatever it is waiting for. Its reader follows the container, as after any move.

## Tests

`a_container_that_has_moved_away_keeps_no_memory_for_a_reader_that_is_not_reading`, in `cargo test -p anabranch-cli --test cli moved_away`.

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

An independent review only read the fix, and found no hole. The whole of a subscription's work is dropped when its container closes.

A second review ran the test on real processes with readers that linger for an hour, in place of ones that stop reading. The host took 95 MB after ten moves. Readers over HTTP were not tried.
