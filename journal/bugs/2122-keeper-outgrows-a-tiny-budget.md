# Bug 2122: a keeper's files can take a full log server past a tiny budget

This bug is **fixed in part**. It loses nothing. Seed 199 of `redelivery` showed it at 9f48b3b0: a server with a budget of 4,194,304 bytes used 4,291,072, while the logs were full.

## Cause

A keeper asks the journal for room once its contents fill half of a file. If a frame no longer fits, the files grew without waiting, since that write may be what lets a log be truncated. A full journal gave up files only after such a truncation.
The request is not remembered across a restart, and this server had restarted two seconds earlier. A server that has just become a keeper gets no warning either.

The files begin at a 256th of the budget, and at most 4 MB. So it takes a budget of a few megabytes, or records that have outgrown 4 MB.

## Options

| option | verdict |
| --- | --- |
| Wait for the journal | A full log could then never be truncated |
| Grow only as far as the frame needs | A smaller excess, but still one |
| Take the room from the journal's reserve, whose files are free | **Chosen.** The keeper waits until they are deleted. The reserve must still hold every log's snapshot |

## What is left

If takeovers have used the reserve up too, the files still grow past the budget.

## Test

With only this change, that seed passes, and keepers wait for room six times in it. It is among those of `no_late_copy_of_any_call_undoes_what_was_answered_and_every_call_is_copied`, which is unchanged.
Other changes shift its draws, and the rule has no test or mutant of its own.
