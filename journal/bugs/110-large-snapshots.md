# Bug 110: as the logs' snapshots grow, a small budget takes less and less, until writes wait for minutes

**Open.** It breaks P1 of [the promises](../../docs/promises.md), and loses nothing.

## How it showed

An independent check ran `anabranch-audit run --seed 7051 --faults 104 --failover-faults 0` at 8387e64, in a release build with CPU to spare. The cluster was secure, with six containers on three log servers of 24 MB each.
One writer offers about 430 KB a second in events of up to 100 KB, and keeps up to 500 on their way. Small writes, commits and scales stayed prompt throughout.

| minutes into the run | that writer's events saved in a minute | their median wait |
| --- | --- | --- |
| 1 to 5 | 430 to 560 | 2 to 6 s |
| 12 to 15 | 250 to 310 | 100 to 114 s |
| 18 | 178 | 155 to 176 s, and 189 s at most |

That broke `Progress` after 36 faults, with every fault healed. The stages fell behind too, and two minutes after the writers had stopped they had done under half of their input.

The storms of seeds 8215 and 3310001 had eight containers, and marks that last an hour too. In both the same writer's wait grew, to 43 and 149 s in 15 and 18 minutes, and the stages did not catch up. Their room was not measured.

## Cause

Storage kept up: containers had about 300 KB each to tier. But a log server offered only 13.3 MB for data, where a new one offers 18.6 MB, so the logs' snapshots took over 5 MB.
The load had made 2,300 scales and tens of thousands of writers, whose marks last an hour on this seed. Which of those took how much was not measured.

A snapshot's size is withheld from the room, its last copy also takes room, and each truncation writes it again. So the log is always over half full, and the throttle's rate falls with the square of what is free.
The guarantees ask only that the budget be four times the snapshots, and it was. Stages that are behind probably made it worse, since they take all that they are offered.

In the simulator, old segments and marks that leave the same 13.3 MB make a backlog take 3.2 times as long. That is the audit's ratio, though the wait there is only 52 s.

## Fix

None was tried.

## Tests

Expected to fail: `writers_keep_half_their_rate_though_snapshots_take_a_fifth_of_the_budget`, in `cargo test -p anabranch-sim --test containers large_snapshots`.
No document promises half. The test holds the cause, and the audit's seed holds the promise.
