# Bug 1284: HTTP appends wait in turn, far past their deadline

An independent test of the interfaces found it in release 0.2.0, on real processes.

## How it showed

Without a quorum, five appends of 5 MiB were answered after 15, 30, 45, 60 and 75 s, and one of 10 bytes after 75 s.

## Cause

A token's requests share a buffer of 8 MiB, and an event's deadline began only once it had room there.

## Fix

An append now has 20 s in all, from when its body has been checked, and is then answered as `unknown`. That is longer than the 15 s of any one step, whose own error can often say that nothing was stored.

## Test

`without_a_quorum_large_appends_do_not_wait_in_turn`.

## Cost

An append that is throttled for over 20 s gets a 504, where it might have succeeded later.
