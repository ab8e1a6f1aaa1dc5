# Bug 1247: a mended object is still shown as unreadable

An independent test of suspected bugs found it, on real processes.

## How it showed

A damaged object was mended, and `status` said `CANNOT READ` for another 61 s.

## Cause

A failure was shown for a minute, unless a reader happened to read the same block. So an object that stayed damaged also dropped out of the status, once its readers had given up.

## Fix

The container reads the block of its latest failure again every five seconds, and shows the failure until the block is read or is gone.

## Test

`an_object_is_shown_as_unreadable_for_just_as_long_as_it_is`, and the mutant `failed-block-not-read-again`.

## Cost

One read of a block every five seconds for each container that has a failure, and none otherwise. A container remembers only its latest failure, so a second damaged object shows when a reader next meets it.
