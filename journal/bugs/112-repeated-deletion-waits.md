# Bug 112: on a full log, a deletion whose answer was lost waited for storage

## How it showed

In the simulator, storage had stopped, the logs were full, and log servers lost power while an administrator deleted streams. One deletion had no answer in a minute, though every server had room in the administrator's share of the reserve.
That breaks X17 of [the promises](../../docs/reference/promises.md).

## Cause

A container that loses its quorum drops its answers, and the controller sends its orders again. The container had accepted the deletion already, so it passed over it.
Only carrying a deletion out was allowed to use the reserve, so the entry that the second answer needed waited for room.

## Fix

A call that repeats an accepted deletion may use the reserve too ([obey](../../crates/container/src/obey.rs)).

## Tests

`no_event_is_lost_though_log_servers_lose_power_while_they_compact_their_files`, in `control`, requires that each deletion is answered, and failed without this fix.

## Cost

Each such answer that is lost takes one more entry of the reserve.

## Attempt to break it

An independent review ran that test on 60 more seeds, and every deletion was answered. By reading, the controller stops repeating a deletion at its first answer, so only lost answers spend the reserve.
