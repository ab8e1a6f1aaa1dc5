# Bug 1981: a client that is told "cut off" by datagram never searches for the routes

It was a stall, and lost nothing. `work_goes_on_among_distant_racks_after_long_outages_of_storage` found it at seed 8, when its draws shifted.

## Cause

Two hosts had lost the leader, and kept old routes. One had been fenced, and so said that it was cut off. The other had no container, and its probes of the first were answered, so it called itself sound.
A client that was turned away by the first asked the second, and stopped there, for ever. The search of every known address would have ended that, but a datagram began it only when the answer was "not the owner".

## Fix

"Cut off" begins that search too.
