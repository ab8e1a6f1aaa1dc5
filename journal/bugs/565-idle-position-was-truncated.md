# 565: A stage that had read everything failed as truncated

**Fixed.** Independent tests of stages and of compaction both found it.

## How it showed

Two workers shared a segment in which one key was written, and retention kept under a minute of events. After a clean restart, or when a third worker joined, every worker failed until the group was reset.

## Cause

A position that had passed only other workers' events was committed once a minute, and not when the worker released keys or left.

## Fix

It is committed within 5 s, which is one round of retention, and before a worker releases keys or leaves. Workers that share a transaction wait for their tick, since an early commit would split the round.
`idle_commit_every` stays, as programs may set it.

## Tests

`an_idle_worker_commits_its_position_within_seconds_and_before_it_gives_up_keys`

## Cost

A worker that gets no events from a busy segment commits every 5 s, where it did every 60. Its hand-over takes one commit more. A worker whose segments are quiet still commits nothing.
