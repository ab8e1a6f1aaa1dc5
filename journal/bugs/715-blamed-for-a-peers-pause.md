# Bug 715: a host was blamed for its peer's pause

**Found by** `a_full_cluster_recovers_though_its_hosts_have_hiccups_meanwhile`, which moved one container in 600 pauses of 200 ms. It had [failed so before](../rebuild.md), and other draws had hidden it.

**Cause.** A host's own probes count against it, since a bad network delays both directions. So one pause of its own (six complaints, all that are forgiven among three hosts) and one pause of a host that it probes (two more) made a verdict.

**Fix.** A late probe does not count against its sender if the probed host's own timers were late within half a second of it. That host has admitted the stall (`stalled_at` in `policy/evidence.rs`).

**Test.** The same test, unchanged. It failed without the fix at this commit's draws, and may not at others.

**Cost.** No messages. A host with a bad network whose peers keep stalling is judged by their probes of it alone.
