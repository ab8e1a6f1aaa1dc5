# Bug 2322: a skip succeeds for an event that a sink has stored

This bug is **open**. The event is stored once, and no other is passed over. [An independent test](../testing-stages-and-storage.md) found it, on real processes.

## How it shows

A sink stores an event and stops. Twenty seconds later `skip_event` succeeds for that event, where a stage's group would refuse it as too late. Beside a running sink, 23 of 38 skips of recent events were such.

## Cause

A skip is checked against the group's position. A sink's true position is in its database, and reaches the group only from an `advance` that comes 5 s or more after the last report. A sink that has crashed or hung makes none, and that is when skips are used.

## Options

The store cannot see the database, so it cannot refuse. The answer could say that the group is a sink's, and that the event may be stored already. For that, a group would have to record that it is a sink's.

`directed.py sink_stale` in [`stages-and-storage.patch`](../unfinished/README.md) reproduces it.
