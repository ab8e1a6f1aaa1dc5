# Bug 136: a new leader on full log servers may never take the snapshot that frees them

Fixed. It broke P1 of [the promises](../../docs/reference/promises.md): all writes stopped until the leader changed. It lost nothing.

## How it showed

An independent check ran `anabranch-audit scenarios leader-cannot-write-registry --security off --seed 44161`, in a release build with the fixes of [bug 118](118-stages-fall-behind.md).
The leader could not truncate its log, so the log servers filled. After ten seconds a standby took over, as it should. Then no client got anywhere for 150 s, until the run ended.
One log server reported the same room to the byte throughout, with none for control entries. The new leader counted no snapshot, and no append that was turned away.

It is a race. Nine more runs of that scenario passed without a fix, one of them on that seed.

## Cause

A leader compacted its log only in a turn in which the log's progress had changed, and it began to watch that only after its replay.
If the servers' first answers came during the replay, their request to truncate counted as seen. That was usual, and did no harm while anything else changed.
But on a full log the leader sends nothing ([bug 23](23-reserve.md)), so the progress never changed again. The check found this by reading, and a trace in the simulator showed the same.

Bug 118's fix was suspected at first, and is not the cause. The condition is as old as the controller.

## Fix

A leader [compacts in every turn](../../crates/controller/src/leader/mod.rs), as a container does in every step. So it acts on what the servers want now, and need not see that change.
A container's tiering also reads their present request, and not its changes.

## Test

In `control`, `a_new_leader_truncates_a_log_that_has_filled_its_servers_though_nothing_else_happens`. Without the fix, three of its ten seeds made no progress in ten minutes.

The scenario then passed once on that seed, on real processes, in a development build and without Python. It mostly passed before too, so that shows little.

## Cost

A few comparisons and uncontended locks in each turn, which were not measured. No format or protocol changed.

## What failed on the way

The test first filled the log with transactions, as its neighbours do, and passed without the fix. The successor then had some room, and its first entry woke it.
Probably the servers had kept that room for the old leader's growing snapshot. Listings add nothing to the state, so the test uses those.

## Attempt to break it

An independent review read the fix and ran nothing. The rule for when a snapshot is due is the same, and no second one begins while one is under way.
A container does not have the same fault: it compacts in every step, and takes a step before its first wait.
