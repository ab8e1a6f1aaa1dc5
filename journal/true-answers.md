# True answers

Two independent checks found no lost or repeated event on the data path, but they found five answers that were untrue. A user acts on
an answer, so an untrue one loses or repeats events just as well. The bugs are listed in [bugs](bugs.md#untrue-answers). These were the decisions.

## An error must be true of every copy

A host's error speaks of the one copy that it answers. The retry loop knew that, but only within one call, and among refusals only of a denial. The writer and
the HTTP gateway each had a rule of their own. Now there is one, `Error::in_doubt`: once a copy may have taken effect, every error
becomes unknown, except a few that are the store's final word, such as "aborted" and "stream exists". A `Doubt` counts the copies, from before
each is sent so that a cancelled call counts too, and a transaction keeps one for as long as it lives.

| option | why not |
| --- | --- |
| List the refusals that prove nothing, as before | A new error would be wrongly trusted by default. |
| Have each call say which errors settle it | It is a line for each of some thirty calls, and those few errors mean the same in all of them. It is enough to say whether a call only reads. |
| Remember a commit's result in the client | It does nothing for a commit whose result was never heard, which is the case that matters. |
| Remember commits by id in the client | The command is a new process each time. So a commit by id is always taken for a repeat, at the price that a stranger's denial is of the unknown kind. Its message still says "access denied". |

The writer that said "try again" on a full disk might have meant that a host had turned events away and stored them after all. It had not: each event's own
acknowledgement rightly said unknown. But the next `write` failed with a refusal that quoted two inner errors, each ending in "try again", and a caller that
does not keep acknowledgements sees only that. Errors now quote `Error::reason`, which has no advice, and a stopped writer's errors are unknown while any of its events is.
Recalling the waiting events was not tried, since a recall can be lost or late too.

## Stored or skipped

The answer to an append was only the mark, so a writer could not tell its own events from those of an earlier life with the same name.

| option | exact? | cost |
| --- | --- | --- |
| The answer says whether it stored the append | Not after a lost answer, when the retry finds the mark already there. | One byte. |
| The writer asks for all its marks when it opens | Not if another life writes later. The gateway keeps writers open, so that is usual over HTTP. | A call to each of the stream's containers at opening. It already made one to each that had a sealed segment. |
| Both, as built | Unless two lives write the same numbers at once, and an answer is lost or overtaken. | Both. A replay no longer sends what is stored. |
| The container remembers which life stored what | Always. | A history without bound, when lives take turns. |
| Opening a name fences its earlier lives | Always. | A repeated HTTP request, sent to another host, would stop the first. |

That left HTTP wrong in one case, which the audit found at seed 7005. A host that keeps a writer open between requests is a second life that writes "at once" with every other host's.
When it lost an answer, it counted as stored an event that an earlier request had stored elsewhere. Fetching the marks for each request would cost a call to every container.
Instead the writer counts what it had to presume, and such a request is answered as unknown. `a_repeat_is_not_counted_as_stored_because_its_own_answer_was_lost` guards it.

Counts alone would not protect a script that no one reads, so `anabranch write` refuses a used name before it writes anything, unless it has `--resume`.
The libraries and HTTP only count, since a replay is their normal use.

## What the acknowledgement metric times

It timed every write call that a host answered. In the simulator, one deferred transaction put 1.9 s beside a writer's 2 ms, and 40 writes through a gateway were counted as 69.
It now times only writers' calls that are served, once, at the host that the client called, because that includes the relay's wait. Timing at the owner needs no flag
in the call, but would count a relay's whole batch as one write. Transactions have a histogram of their own.

## "Committing", and the timeout

"Committing" had covered both the wait before a commit's decision and the merges after it. The first is now "preparing", as in two-phase commit.

The timeout is unchanged, and is now documented. Running it by the wall clock would abort every open transaction after an outage of the controllers, just when the
backlog is largest, and would let a clock that jumps do the same. Letting it run during the commit would abort work because the store was slow, and the same work would then be tried again.
