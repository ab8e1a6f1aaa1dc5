# Bug 1247: a mended object is still shown as unreadable

An independent test of suspected bugs found it, on real processes.

## How it showed

A damaged object was mended, and `status` said `CANNOT READ` for another 61 s.

## Cause

A failure was shown for a minute, unless a reader happened to read the same block.

## Fix

While it shows a failure, the container reads the block again every five seconds, and drops the failure once the block is read or is gone.

## What failed on the way

A first version showed the failure for as long as the block stayed unreadable. Hosts do not know which losses an operator has accepted, so that would have paged for ever. The failure therefore still lapses a minute after the last reader met it.

## Test

`an_object_that_is_mended_or_deleted_is_soon_no_longer_shown_as_unreadable`, and the mutant `failed-block-not-read-again`.

## Cost

One read of a block every five seconds for each container that has a failure, and none otherwise. A container remembers only its latest failure, so a second damaged object shows when a reader next meets it.
