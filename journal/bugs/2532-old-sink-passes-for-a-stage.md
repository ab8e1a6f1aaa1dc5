# Bug 2532: a sink of 0.3.0 passes for a stage

It is open, and has no test. No event is lost or repeated. [An independent test](../testing-the-last-changes.md) found it, on real processes.

## How it shows

A sink of release 0.3.0 and a stage of 0.4.0 join the same group, in either order. `group skip` then answers that `may_be_stored` is false, even for an event that the sink has been given.

## Cause

[A group remembers whether it has had a sink](2322-skip-of-an-event-that-a-sink-has-stored.md). A client of 0.3.0 does not say what it is, so the stage's word decides.

## Why it stays

Since [bug 2681](2681-old-worker-commits-a-skipped-event.md) a skip is refused while such a sink is a member, so this is left only for one that has gone.

If every such client counted as a sink, every stage that began under 0.3.0 would have `may_be_stored` for good. A group that serves both a sink and a stage is rare, and the answer is right once a sink of 0.4.0 has joined it.
