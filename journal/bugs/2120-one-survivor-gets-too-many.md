# Bug 2120: one survivor of a lost zone gets too many containers

This bug is **fixed**. It was a stall, and lost nothing.

On 150 noisy machines, one host got three containers beyond its own two, across a change of leader. It could not carry them, counted as overloaded, and held up writes for 75 s.

## Cause

The ranking of hosts put doubts about their promptness, and a successor that had been named already, ahead of their guests. A new leader also chooses only among the hosts that it has heard from. Nothing undid such a choice until the zone returned.
Both ways were found by reading, and reproduce in unit tests. The logs do not show which of them that run took.

## Fix

A host has room for half as many containers again as its own. That ranks behind only what shows that a host cannot serve: a verdict, a missed log, missing storage or a drain. A host that had to take more passes them on, by planned moves, to hosts that are well and have room.

The cost is that a failover without a successor may first try a host that has room but lacks some log servers.

## Tests

`the_one_host_that_nobody_doubts_gets_no_more_than_its_part_of_a_lost_zone` and `a_host_that_had_to_take_too_many_passes_them_on_once_others_can_take_them`. It has not been run on many machines since.
