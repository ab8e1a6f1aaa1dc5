# A miss that did not come back

One run of `failover.toml`, at 174fe24, had an acknowledgement p99 of 37 to 121 ms in every second from 78 s, when a paused controller resumes,
until the power cut at 105 s. **The cause was not found.**

The next run on an idle machine was meant to catch it, with the disk, the journals, and each process's CPU and memory watched. It was of 7f1db8b,
with nothing changed to cure it, and it passed: p99 14.3 ms, commit p99 39 ms, stall 1.08 s. Those seconds were 13 to 15 ms, but for the last.

| suspect | what was seen |
| --- | --- |
| the deposed leader goes on doing something | After 11 pauses of the leader in one run, standbys used no CPU to speak of, and hosts and log servers no more than before |
| containers pile up on a host, or ledgers on a server | In the logs of a run on a busy machine, all were home by 65 s, and nothing rolled from 60 s until the power cut |
| a bug that has been fixed since | 174fe24 again, on a busy machine, used no more CPU after 78 s than before. Its latency was too noisy to judge |
| new journal files | They do begin then. The new leader's log reaches another server, and kept 16 nearly empty files alive there, so it allocated about ten more within a few seconds of 78 s. But the p99 stayed at 14 ms meanwhile |
| the machine | Not ruled out. Its physical host has other tenants, and memory that it has not backed yet is slow to touch. A power cut frees a lot that it has |

The files were a waste anyway. A log is now asked to truncate once it keeps 32 times its snapshot's size in nearly empty files, and at three files if that is small.

## It came back once

At 6c59006 the p99 was 36 to 99 ms in each second from 92 s until the power cut, and for some seconds after the restart. So it does not follow the controller's pause,
and it outlives every server process. Both times it began when about 40 GB had been written in that run, which points at the machine's disk, but that is only a coincidence of two.
The next run, at 298bb05, had a probe that timed a small synced write every 20 ms. It passed, so the probe showed nothing.

Three runs at 7c608e1 passed, with no such spell. The file store had by then been given [a short queue at the disk](shared-disk.md), which may be why.
