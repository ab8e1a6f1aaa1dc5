# Bug 35: S3 that takes over 30 s for an object stores nothing at all

## How it showed

A server took 40 s over an object of 16 MiB. Every put was cut off after 30 s and begun again, so nothing was ever tiered.

## Cause

Puts had the S3 client's fixed limit of 30 s for a whole request.

## Fix

Puts have a limit of their own, for each size of object. It begins at 30 s, doubles whenever it is met, and is twice the last put's time once one has succeeded.

## Tests

`cargo test -p anabranch-storage --test storage slow_s3::`, and `--lib put_timeouts`.

## Cost

After a spell of slow or unanswered puts, a request that S3 has lost is given up later than before: after at most twice the longest wait in that spell. A host has two S3 clients, where it had one.

## What failed on the way

Nothing.

## Attempt to break it

An independent review only read the fix. A limit is kept for each size and read as a put begins, so a prompt put cannot cut short one that is under way. It found no hole beyond the cost above.

A second review also only read it.

A third review broke it. A prompt put of about the same size set the limit back to 30 s before each retry, so an object for whose name alone the store was slow was never stored. That held up its stream's tiering, and so its container's log.
An object that meets its limit now keeps the doubled one for itself. `one_slow_object_comes_to_be_stored_though_others_of_its_size_are_prompt`, a unit test, fails without that. A fourth review read this repair and ran its unit tests, and found no hole.
