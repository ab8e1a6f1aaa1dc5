# Bug 2373: an event for a running copy of a cluster was stored in the original

It is **open**, and a wrong answer: it breaks S22. The original lost nothing. `anabranch-sim copies --seed 840210008` shows it at d1ce113b, and it was the only failure in 3,700 seeds of that scenario.

## How it showed

A copy of a cluster's disks started beside its running original, on one network. A client that had only the copy's addresses wrote an event, and the original's final read had it.

The copy's `host-1` had not registered yet. Its leader declared that host down at 12.093 s, and moved its container at 12.173 s. The event's time is 12.179 s.

## Cause

It was found in the check's last minutes, and is **inferred**. The copy's state still has the address of the original's `host-1`, and its routes probably gave that to the client before the move.
Both clusters have one id, so neither the client nor the original's host can tell. Whether 0.3.0 does the same was not tried.

## What a fix needs

A leader should give clients no address of a host that it has not itself heard from under its own registry. Trace the client's routes at this seed first.
