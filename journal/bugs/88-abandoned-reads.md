# Bug 88: reads that are given up leave a backlog of fetches from storage

## How it showed

By going through [every call](../cheap-requests.md). In the simulator, a client subscribed 2,000 times to events in long-term storage, and cancelled each at once. The host then fetched 1,965 blocks of 256 KiB for no one, ahead of every later read and pull.
Nothing bounded that backlog, and it outlived the client's connection.

## Cause

Only 32 reads of a container may wait for blocks. But a read starts its fetches as tasks of their own, and gave its place back when it was cancelled, while those went on.

## Fix

A read's place is kept until its fetches have ended. What it reads ahead is queued before the next read's fetches, and so is bounded too.

## Tests

`reads_that_are_given_up_at_once_leave_no_backlog_of_fetches_from_storage`, in `cargo test -p anabranch-fuzz --test fuzz costs::`, counts fetches, and fails without the fix.

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

None yet.
