# A read is whole or refused, and a lag of 0 is true

Several wrong answers had one cause: the store inferred that nothing was missing from something that usually goes with that.
A start that "came from a time" was checked and another was not. A kept earlier event stood for "nothing later has expired". The last report stood for the end of a segment.
Each had had two or three patches. The rule now is that such an answer needs evidence, and is otherwise refused or given as unknown.

## A start past the end

A time is looked for among the events that compaction has kept. If a pass has removed the events before a read's end, the start lands past that end, and the read gave nothing for those keys, with no error ([bug 1420](bugs/1420-time-read-to-a-cut-lacks-a-key.md)).

| option | verdict |
| --- | --- |
| Mark positions that come from a time | This was the first fix. A position in a live segment has no room for the mark, and saved ones lack it. |
| Check every read that has an end | It costs every bounded read a call to the controller. Worse, a read between two equal cuts would be refused once a pass had seen any later event. |
| **Check the keys that start past their end, or at it within a base** | Chosen. It depends only on the two positions, and ordinary reads make no further call. |

A seeded test draws slow transactions, scales, passes, times and cuts. It requires each read to have every key's latest event as of the cut, if that is dated from the time on, or to be refused.

## A group's start at a time

Three checks guarded against starting a group at a time that retention had passed ([bug 1183](bugs/1183-slow-transaction-hides-a-lost-time.md)). Only the newest rests on evidence: the latest date among the expired events, which containers report with each cut.
The other two refused safe times ([bug 1702](bugs/1702-safe-time-is-refused.md)), and are deleted.

A stream that is older than that record refuses every time, once it has lost events. An event that an old release stored with a date far ahead, and sealed or removed before the upgrade, has left no trace.
At first such events counted as dated at the head's cut, so that programs which start at a time would go on working. That was an inference again, and could start a group without such an event. Those programs must now give the time's position.

## A lag of 0

| option | verdict |
| --- | --- |
| Weaken the promise | Programs wait for 0 in order to stop a stage, so they would still stop it too soon. |
| Take a cut | It is exact, but each listing of an idle group would write to the controller's log and to every container's. It fails on a full log, and cuts pile up behind a stuck container. |
| Wait for the next reports | Hosts push them, so the leader cannot tell that one was made after the question. It would also wait for half a second. |
| **Ask the owners for a report** | Chosen. It takes one round trip, logs nothing and needs no new message. |

Only groups that seem caught up are checked, so a cluster under load makes no further calls. Questions that arrive together share one round of reports, and rounds are 10 ms apart, so a flood of listings costs a host at most 100 reports a second.
A report counts only if it is from an owner that serves the container, at the epoch that the leader has assigned or a later one. A commit is answered before it is merged, so the leader adds the bytes that its queues still hold.

The cost is that a listing waits for up to two `rpc_timeout`s while a host is silent and not yet declared down, and then shows an idle group's lag as unknown.
