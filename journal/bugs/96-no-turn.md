# Bug 96: a distant process never got a turn with a name

## How it showed

One process wrote an event every 20 ms under a name. Another, whose round trip was 80 ms, wrote one event with a higher number. That waited for 31 s, until the first process stopped.

## Cause

An opening needs about two round trips from the start of its term to its first append ([bug 16](16-used-numbers.md)). The near one took the term back within that time, every time.
It paused only if it lost a term again while it was still busy, which it never did.

## Fix

An opening that must bid again with the same oldest event asks for a *grace*, and others wait that long before they bid. It is twice what its last takeover took, and doubles with each failure, up to 2 s.
It travels in the last four bits of the term's number, so containers know nothing of it. A bid that is too low when it arrives is followed by one that passes over twice as many terms, since others may begin several in one round trip.

## Tests

`a_distant_process_gets_its_turn_while_nearer_ones_keep_writing`, with one near process and with three.

## Cost

An opening that has lost its term to such a one waits out the grace, however late it comes. New openings did too, which was [bug 102](102-grace-without-end.md). An opening that needs more than 2 s for two round trips can still be kept waiting while another keeps writing.

## What failed on the way

Nothing.

## Attempt to break it

An independent review had up to thirty processes write under one name at once, and all finished. It tried no more distant ones.
