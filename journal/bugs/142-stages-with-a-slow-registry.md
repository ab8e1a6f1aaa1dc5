# Bug 142: with a slow registry and a small log, stages redo most of their work

**Open.** It breaks P1 of [the promises](../../docs/promises.md) as the audit judges it, which allows stages two minutes to catch up. It loses nothing.

## How it showed

An independent check ran `anabranch-audit scenarios slow-registry --security on --seed 44183`, in a release build with the fixes of bugs 118 and 132, and with a third of its cores idle. Budgets are 24 MB there, and etcd answers 400 ms late throughout.
Every client went on, though a worker that is killed every few seconds took 107 s to commit. Two minutes after the writers had stopped, the stages had finished 139,321 of 186,201 events. Every lane was right as far as it went.

| in 20 s | the writers gave the first stage | that stage wrote | of which readers first saw |
| --- | --- | --- | --- |
| under load | 22,000 to 25,000 | 42,000 to 68,000 | 500 to 11,000 |
| in the next 100 s | none | 55,000 to 74,000 | 17,000 to 28,000 |

The scenario passed at 8387e64 with security, and without it once with the first fixes of bug 118.

## Cause

Not proved. Most of what the stages wrote was never committed, which is the sign of [bug 80](80-stages-that-are-behind.md).
By reading, room comes free only after two writes to the registry in series, one of the manifest and one of the truncation, so a small log is throttled. Workers with short deadlines or short lives then probably fail before they commit, and write the same events again.
The waste was not measured for each kind of worker.

## Fix

None was tried. A larger `--budget` should avoid the throttle, but that was not run.
