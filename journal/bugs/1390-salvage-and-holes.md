# Bug 1390: a salvage filled a hole in a log with a stale entry, or went back because of it

The work on [bug 1260](1260-lost-registry-and-stopped-nodes.md) left it as a lead. It was then shown in the simulator, and not on real processes.

## How it showed

A log's last owner left two unacknowledged entries on one server, and the first was damaged there. With a stale registry, a takeover then replayed an earlier owner's entry in that place, though the last takeover had left it out.
If the last owner had acknowledged anything, the log went back to the registry's record instead, and lost that.

## Cause

`rediscover` began at the newest entry that any server held, and went backwards through whatever had the number before. Where nothing had, it found no snapshot, and gave up.

## Fix

The offline backup had a rule for this. It has moved to `ledger/line`, and both use it. Entries after a hole that is not known to have been acknowledged count only if they hold a whole snapshot.
Two rules are new for both. An earlier owner's entries end where any of a later owner's begin. And what is left of a roll's first copies is detached, if the roll has earlier entries. [Bug 1398](1398-unacknowledged-snapshot-after-a-hole.md) has a case that is left.

The two commands stay apart otherwise. A salvage gives what is left of a cluster whose logs disagree, which an offline backup must refuse.

## Tests

Both in `sim/tests/log_hazards/holes.rs` failed before. A hole that a roll has made is shown only by the unit tests of `ledger/line`.

## Cost

A salvage's first takeover reads the heads of detached entries.
