# Bug 2671: a change of leader restarted the retention of quiet streams

An independent test found it. With a new leader every 15 s, an event with a retention of 20 s was still readable after 80 s.

## Cause

Each leader goes on from the last clock in the log. Since only streams that have grown are cut, a quiet cluster logged none.

## Fix

A leader logs its clock at each round of retention while any stream has a retention or is compacted, unless its log is full. That costs one small entry in 5 s, as it did in 0.3.0.

## Test

`a_quiet_streams_events_expire_though_its_leader_keeps_changing`.
