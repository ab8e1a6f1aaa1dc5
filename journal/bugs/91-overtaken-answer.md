# Bug 91: a datagram was given up although its answer was on the way

## How it showed

`a_terminal_on_a_slow_network_soon_waits_long_enough_and_keeps_to_datagrams` failed at seed 0, after a change that only made some messages longer. More than one write was counted as unanswered on a network that lost nothing.
They were sent again, and stored once.

## Cause

A client asks a host whether it still holds a write that is late. A host that has just answered says no, and that can overtake the answer. The client then gave the write up at once.

## Fix

It waits half a round trip more for the answer, as TCP's reordering window does.

## Tests

That test, unchanged, in `cargo test -p anabranch-client --test client cluster::`.

## Cost

A lost datagram is sent again half a round trip later.

## What failed on the way

Nothing.

## Attempt to break it

An independent review broke it. The wait was half the time since the enquiry, with no limit, so a client that was paused for 6 s in that moment waited about 3 s more after it woke.
It is now no longer than the time after which a datagram may have been lost (`a_terminal_that_is_paused_while_it_asks_after_a_lost_datagram_sends_it_again_as_soon_as_it_wakes`).
