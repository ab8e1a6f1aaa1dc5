# A copy on its original's machines

`running_copy.rs` started every copy's log servers with `moved_from`. Since the fix of [bug 2240](../bugs/2240-move-from-own-host.md) a server refuses that for its own host, so the eight tests whose copy takes the original's addresses failed at its start.
Those servers now start without it, as an operator's would have to. No assertion, limit or seed has changed.

## Verdict

A model that wrote none of this read the change, and ran nothing.

**The old setup was wrong, and the new one is as strict.** It gave a flag that is now rightly refused. Copies at other addresses still give it, and the others now pass through the check for a twin, which the flag cut short.
Several tests require that such a copy works, so they would notice servers that only waited. No fault is hidden.
