# Bug 544: a salvage ends at the first unreadable object

An independent test of the operator's tools found it, on real processes.

## How it showed

One missing object kept the rest of its segment, and all later segments, from being printed.

## Cause

The command returned at any error, and had no way to learn where the next event begins.

## Fix

It notes each gap, goes on, and fails at the end. With `Subscribe::PAST_DAMAGE` it asks the container where the unreadable extent ends. Each part of a base is read by itself.
The host does not skip damage unasked, since release 0.2.0's command would then pass over it in silence.

## Tests

`a_salvage_prints_all_that_lies_beyond_missing_objects_and_then_fails`.

## Cost

None. Damage still takes the rest of its extent, or the rest of its part of a base, and the command says so.
