# The health tests' workers become a new author after an abort

The checker requires that none of an author's events for a key is stored after one that is missing. The workers in `sim/tests/pipeline/health/load.rs` kept one author across an aborted commit, whose output is rightly missing.
So `a_controller_whose_hosts_can_serve_nothing_…` called a right history out of order, once a dismissed worker joined again by itself ([bug 482](../bugs/482-long-intervals-and-second-pauses.md)).

They now take a new author when a commit is answered as aborted, as the storms' workers do. The checker still requires each input's output exactly once. No limit or seed has changed.

An independent check, by reading, judged this slightly **weaker**: one worker's output before an abort is no longer ordered against its later output as one author's.
