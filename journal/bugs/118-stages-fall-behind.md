# Bug 118: stages fall behind in a storm with only three containers

**Open, not diagnosed, and held by no test yet.** It breaks P1 of [the promises](../../docs/promises.md), and loses nothing.

## How it showed

An independent check ran `anabranch-audit run --seed 3310013 --faults 18` at 0c49602, in a release build, with a third of its cores idle for most of the run. That was before the fix of [bug 110](110-large-snapshots.md).
Every client went on after every fault. But two minutes after the writers had stopped, the stages had finished 426,911 of 650,767 events, which broke `Progress`. They then caught up, and every lane was right.

## Cause

Not known. The log was throttled in 98% of the audit's looks. It may be bug 110, though the large writer's wait did not grow as it does there.

It may also be that a later fix has made small logs slower. A cluster of the same shape passed a storm of 35 faults at 8387e64 (seed 3310003), where clients made progress 9 s after a healing at the median, and here after 24 s.
On seed 7051 that took 8 to 27 s in the first minutes at 8387e64, and 22 to 94 s at b54fe3d, with other faults. These are single runs on a shared machine.
To try first: the write to the registry that each object has needed since the fix of [bug 11](11-old-copy-of-storage.md), and the share that pulls have had since that of [bug 94](94-cuts-behind-pulls.md).
