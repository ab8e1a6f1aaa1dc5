# Bug 65: Old segments get every scale refused

This bug is open.

## How it showed

With `metadata-bytes` limited to 1 MiB and a retention of 1 s, a stream that grows from 16 segments to 256 and back each day was refused a scale on day 20.

## Cause

A sealed segment stays in the controller's state until its stream is deleted.

## Fix

None has been tried. [old-segments.md](../old-segments.md) has a design. Until then, raise `--max-state` or delete the stream. Since [bug 25](25-long-histories.md), a longer history no longer keeps a controller from taking over.

## Tests

`a_stream_can_grow_and_shrink_every_day_for_ever` is expected to fail.

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

Not yet made.
