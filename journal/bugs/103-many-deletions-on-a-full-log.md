# Bug 103: repeated deletions on a full log stop being answered

It lost nothing, and ended when long-term storage returned.

## How it showed

In the simulator, in a secure cluster whose storage had stopped and whose logs were full, an administrator deleted one empty stream after another.
That breaks X17 of [the promises](../../docs/reference/promises.md), and was first seen with [bug 101](101-deletion-after-a-change-of-leader.md).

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

Servers first came to [compact](23-reserve.md#events-all-through-a-snapshot) files in which containers have little. So the entries of a deletion no longer keep the files that takeovers have filled,
and what the controller logged for it is given back. At 2 MB the first deletion with no answer was then about the 360th. Some of that gain is padding, which a journal with files of over 4 MB does not get back, since it charges 4 KB for each entry.

A container must log a deletion before that is answered, or it could acknowledge a later write. Its log is truncated only from the front, where events wait for storage, so those entries stay, and no fixed reserve is enough.
But there can be no more deletions than streams. So each container now tells its log servers how many streams it has, in steps of 64, and they keep room for those deletions on top of the reserve.
Only an administrator's calls, and entries that free room, may use it. The number is in the log's record too, so a server that restarts knows it before it takes any events.

**Limits.** That room is a quarter of the budget at most. With three containers on a server and 8 KB for each deletion, a budget of 1 GB covers all 10,000 streams that a cluster may have.
A smaller budget can have more streams than it covers, and so can a server that was full before a log rolled to it. Deletions can then still come to wait for storage. Neither case was run.

Letting all deletions use the whole reserve could leave no room for the entries that tiering needs, as in [bug 23](23-reserve.md), which is worse.

## Tests

In `control`, `an_administrator_can_delete_many_streams_on_a_full_log` and `an_administrator_can_go_on_deleting_streams_on_a_full_log_while_hosts_restart` failed before.
`an_administrator_can_delete_hundreds_of_streams_on_a_full_log` deletes 600, and failed until room was kept for them.

## Cost

That of compaction. Events have less room by what is kept, which is from 400 bytes to 8 KB for each stream in each container, and the largest event shrinks with it. Surveys and logs' records have a new field.

## What failed on the way

With steps of 8, the test of power cuts during compaction no longer filled the reserve, and failed for want of compactions. The usual reserve has room for 63 deletions, so the step is 64.

## Attempt to break it

See the attack on [compaction](23-reserve.md#attempt-to-break-it). It did not measure again how many deletions are answered. [A later review](../review-log.md) only read the code that keeps room for deletions, and found no fault.
