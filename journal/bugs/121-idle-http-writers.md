# Bug 121: idle named writers made a host keep gigabytes

## How it showed

An independent review attacked the fix of [bug 53](53-http-batches-take-gigabytes.md). In the simulator, each name that had been sent one batch of 10,000 tiny events left the gateway holding 1.3 to 3 MB after the answer.
The gateway keeps 1,024 writers open for each token, so that comes to up to 3 GB a token, which no quota counted.

## Cause

A writer kept the emptied lists that had held its largest answer and its window of numbers. And it kept what the containers had told it of the name's used numbers, up to 32 KB for each, though the gateway weighed it only by its stream's segments.

## Fix

A writer frees both lists once they are empty. The gateway counts an idle writer once more for each 8 KiB of used numbers that it keeps.

## Tests

`idle_named_writers_keep_no_room_for_their_largest_batches` (50 MiB before, under 1 now) and `idle_named_writers_are_counted_by_the_used_numbers_that_they_keep` (16 MiB before, 8 now), in `cargo test -p anabranch-fuzz --test fuzz costs::`. Each fails without its part of the fix.

## Cost

One more allocation for each reply to a writer, which was not measured. The gateway keeps fewer writers with irregular numbers open, and opens them again when they are wanted.

## What failed on the way

Nothing.

## Attempt to break it

[An independent review](../review-connections.md) tried irregular numbers, large events, and keys in up to 128 segments. An idle writer kept 25 KiB at most.
