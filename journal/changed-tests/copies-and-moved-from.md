# A copy on its original's machines

`running_copy.rs` started every copy's log servers with `moved_from`. Since the fix of [bug 2240](../bugs/2240-move-from-own-host.md) a server refuses that for its own host, so the eight tests whose copy takes the original's addresses failed at its start.
Those servers now start without it, as an operator's would have to. No assertion, limit or seed has changed. Nobody else has checked this yet.
