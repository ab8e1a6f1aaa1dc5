# Bug 110: as the logs' snapshots grow, a small budget takes less and less, until writes wait for minutes

It broke P1 of [the promises](../../docs/reference/promises.md), and lost nothing. With only this fix the audit's seed still failed, after 54 faults. [It passed all 104](../audit-runs.md#from-5479974-to-99013bb) once it also had those of bugs [118](118-stages-fall-behind.md) and [132](132-outcomes-fill-the-controller.md).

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

The throttle goes by the room that tiering can free. Servers say what their logs' snapshots take. A busy log holds two, the latest and the one that it has not yet been truncated past,
so twice that is left out of the room of which half must be free. The sizes are estimates, so at least a quarter of the room always counts.

Writes still stop when a 64th of the whole room is left. What servers accept, what they withhold and how much an owner may have in flight are unchanged, and those are what guard the reserve ([bug 23](23-reserve.md)).

A log can now stay over half full without being throttled. A pulled event that is larger than the room would then wait, so it goes straight into an object whenever the log is over half full.
That keeps what [bug 43](43-large-event-never-pulled.md)'s fix did. It was found by reading, and has no test of its own.

## Tests

- `writers_keep_half_their_rate_though_snapshots_take_a_fifth_of_the_budget`, in `cargo test -p anabranch-sim --test sim large_snapshots`, is no longer expected to fail. Its limit was [later fixed](../changed-tests.md#bugs-113-117-and-118) at what it then was.
- `room_that_snapshots_hold_slows_no_writer_and_writes_still_stop_with_as_much_to_spare` is a unit test of the throttle.

The first uses seed 0. These are its backlog's times in seconds, with four more seeds:

| seed | without the fix: small snapshots | large | with the fix: small snapshots | large |
| --- | --- | --- | --- | --- |
| 0 | 12.9 | 48.2 | 11.8 | 15.8 |
| 1 | 12.5 | 48.6 | 12.4 | 17.6 |
| 2 | 13.4 | 56.4 | 17.5 | 27.5 |
| 3 | 6.3 | 42.7 | 2.5 | 20.7 |
| 4 | 17.4 | 48.9 | 16.3 | 25.8 |
| mean | 12.5 | 49.0 | 12.1 | 21.5 |

So large snapshots still cost something, since they do take room, and each truncation writes them again. **Seed 3 would fail the test even with the fix,** because its time with small snapshots is so short.
That time varies widely, so a change that shifts the simulator's draws could do the same to seed 0. No document promises half. The test holds the cause, and the audit's seed holds the promise.

## Cost

- The protocol changed: `Room` has `snapshot_bytes`.
- Where snapshots are a large part of the budget, throttling begins later, with as little as an eighth of the room free, and so is more abrupt. In the test, a saturated log had about 1 to 2 MB free, where it had 2 to 5.
  A writer's event of over a quarter of what is free waits until the load eases, as before, so that now applies to smaller events.

## What failed on the way

Leaving out one snapshot of each log, and not two, still took 34 s. With the rate also scaled to the whole room, it took 27 to 47 s on four seeds.

## Attempt to break it

An independent review ran the test's cluster and load with large snapshots on four seeds, with the fix and with its allowance for snapshots set to zero. Storage was out for a minute, and each host was restarted meanwhile.
With the fix, no server's room for control entries that was looked at fell below 1.6 MB, and a stream could still be created. Once storage was back, a new write took under 2 s, unaided. The writers then made 40 to 57 rounds in 10 s, against 34 to 40 without.

Large events starve under such load, with the fix or without: [bug 117](117-large-event-waits.md). With it, an event of 500 KB took from 0.1 s to over 10 s, and without it about 7 s. Pulls were only read.
