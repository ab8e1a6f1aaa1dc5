# Bug 103: repeated deletions on a full log stop being answered

This is **open**. It loses nothing, and ends when long-term storage returns.

## How it showed

In the simulator, in a secure cluster whose storage had stopped and whose logs were full, an administrator deleted one empty stream after another.
That breaks X17 of [the promises](../../docs/promises.md), and was first seen with [bug 101](101-deletion-after-a-change-of-leader.md).

| budget | restarts of hosts before each deletion | the first with no answer in two minutes |
| --- | --- | --- |
| 2 MB | none | the 36th |
| 2 MB | 20 | the fourth, at each of two seeds |
| 8 MB | 30 | the twelfth |
| 2 MB | 100, 150 or 300 | only one was tried, and it was answered |

Deleting the stream that filled the logs was then tried in one run, and had no answer either.
**In every run, every deletion was answered and writes resumed once storage was back.**

## Cause

This is from reading, and fits the table. The servers' files were not listed.

An administrator's share of the reserve is a level up to which a server may be filled, and is not kept for the administrator. Each deletion adds entries to the controller's log and to its containers' logs, and an empty
stream gives nothing back. Each takeover adds entries too, and may fill the server beyond that level.
Only then does a server ask the controller to give files back (`Budget::pinned_before`), and only whole files that no other log is in. The entries that a deletion adds to containers' logs keep their files.

## Fix

None has been tried. Letting deletions use the whole reserve is a small change, but deleting many empty streams could then leave no room for the entries that tiering needs, and the cluster would not recover when storage
returned, as in [bug 23](23-reserve.md). That is worse. A safe fix would give the whole reserve only to a deletion that frees files, or have containers' logs give back their files as the controller's does.

## Tests

`an_administrator_can_delete_many_streams_on_a_full_log` and `an_administrator_can_go_on_deleting_streams_on_a_full_log_while_hosts_restart`, in `control`, are expected to fail.
Both first require that the deletion is answered and that writes resume with storage back, and the mark does not excuse a failure of that.

## Cost

None.

## Attempt to break it

There is no fix to attack.
