# Bug 1480: replaced observers keep a prompt host overloaded

It was a stall, and lost nothing. Seed 19 of the choke of an owner among 80 hosts found it, as writes that still waited 13 s after the choke.

A client puts off asking after a lost write by the delay that the leader tells it to expect. The owner had counted as overloaded since the cluster's first second.
By reading, it took the silence of observers that had been replaced for a delay. Under that pressure it kept them for 30 s, so the delay grew with the clock.

## Fix

A node that three observers find prompt is not flooded, so any others that are silent have left, and it forgets them at once. A node among three hosts has only two observers, and those are never replaced.

`observers_that_have_been_replaced_do_not_keep_a_prompt_host_under_pressure` shows the cause that was read. The choke's seed 19 was not run again, since the draws have shifted.
