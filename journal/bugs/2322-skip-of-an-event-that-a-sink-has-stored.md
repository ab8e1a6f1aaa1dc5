# Bug 2322: a skip succeeds for an event that a sink has stored

The event is stored once, and no other is passed over. [An independent test](../testing-stages-and-storage.md) found it, on real processes.

## How it shows

A sink stores an event and stops. Twenty seconds later `skip_event` succeeds for that event, where a stage's group would refuse it as too late. Beside a running sink, 23 of 38 skips of recent events were such.

## Cause

A skip is checked against the group's position. A sink's true position is in its database, and reaches the group only from an `advance` that comes 5 s or more after the last report. A sink that has crashed or hung makes none, and that is when skips are used.

## Fix

The store cannot see the database, so it cannot refuse. Instead each member says whether it is a sink, and its group remembers if any was. A skip's answer then has `may_be_stored`, in every interface, and the command says so in words.
A group is taken for a stage's only once a member has said so, since clients of release 0.3.0 say nothing.

`a_skip_says_that_a_sink_may_have_stored_its_event` tests it, and the mutant is `skip-takes-a-sink-for-a-stage`.
