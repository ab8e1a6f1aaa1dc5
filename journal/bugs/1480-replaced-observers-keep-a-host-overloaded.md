# Bug 1480: replaced observers keep a prompt host overloaded

**Open.** It is a stall, and loses nothing. Seed 19 of the choke of an owner among 80 hosts found it, as writes that still waited 13 s after the choke. No test shows it yet.

A client puts off asking after a lost write by the delay that the leader tells it to expect. The owner had counted as overloaded since the cluster's first second.
By reading, it took the silence of observers that had been replaced for a delay. Under that pressure it kept them for 30 s, so the delay grew with the clock.
