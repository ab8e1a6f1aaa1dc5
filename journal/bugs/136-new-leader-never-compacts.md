# Bug 136: a new leader on full log servers may never take the snapshot that frees them

**Open.** It breaks P1 of [the promises](../../docs/promises.md): all writes stop until the leader changes. It loses nothing.

## How it showed

An independent check ran `anabranch-audit scenarios leader-cannot-write-registry --security off --seed 44161`, in a release build with the fixes of [bug 118](118-stages-fall-behind.md).
The leader could not truncate its log, so the log servers filled. After ten seconds a standby took over, as it should. Then no client got anywhere for 150 s, until the run ended.
One log server reported the same room to the byte throughout, with none for control entries. The new leader counted no snapshot, and no append that was turned away.

It is a race. Nine more runs of that scenario passed without a fix, one of them on that seed.

## Cause

By reading, and by those counts. A leader compacts its log only in a turn in which the log's progress has changed, and it begins to watch that only after its replay.
If the servers' first answers come during the replay, their request to truncate counts as seen. On a full log the leader sends nothing, so the progress never changes again.

## Fix

None yet. A leader's first turn should count as a change.
