# Bug 231: a client that may read a compacted stream could crash the controller

## How it showed

An independent check found it by reading, and then showed it in the simulator. A client learns a base's id from `GetBase`, and names it in `JoinGroup`. The next pass deletes the base and leaves the group. The leader then panics when groups are listed. The group is in the log, so by reading each later leader does too. The project's own clients make no such call.

## Cause

A base has its stream's name, so the right to read applies to it. Calls that change a stream refused a base, and joining a group did not.

## Fix

Both look their stream up with `get_unless_base`.

## Test

`no_group_can_read_a_base_as_a_stream`
