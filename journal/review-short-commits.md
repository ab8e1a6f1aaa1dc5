# A review of short commits

An independent check read the commit path as of 296b632c, for ways to lose, repeat or reorder an event, or to give a wrong outcome. It found three bugs, showed each in the simulator, and fixed them: [220](bugs/220-output-from-outdated-state.md), [221](bugs/221-leave-after-a-rejoin.md) and [222](bugs/222-retried-commit-called-not-applied.md).

## Attacks that failed

These were judged only by reading.

| attack | why it fails |
| --- | --- |
| A spare's id is answered before its record is durable, and the next leader uses the id again. | An answer that carries a spare always waits for the log. |
| A late `CommitAndBegin` begins its spare twice. | The member's latest attempt turns it away. |
| A dead letter clears the mark that a failed commit left on the next work. | Giving work up also drops its savepoint. |
| State from before a rejoin is committed. | Every commit goes through `prepare`, which gives up stale work. |
| A merge is shown early behind a pull that bypassed the log. | Both ways of storing a pull note it in `answer_at`. |
| A reader is ahead of a new owner that lacks the merge. | The owner has it wait. A seal comes only after that merge. |
| A pipelined order overtakes another. | A container takes only the next number. |
| A restore's cut overtakes a merge that lingers. | Both are in one queue. |
| A reader misses a wake-up from another thread. | It registers under the container's lock. |

## Left open

A sink resolves `Start::Tail` anew in each process. If its first process dies before the database has any row, the next starts at a later tail, and skips what was written between. A stage's start is fixed when its group is made. This was read, and not run.

The simulator has one thread, so it cannot show a race between a host's threads. Only the container's driver, orders, tails and fetches were read for that. Datagrams, tiering, the log's replicators, the compactor and the Python half of the bindings were not read.

## Lone writes and stepped merges

A later independent reading of lone writes, stepped merges, postponed snapshots and two entries in flight found no lost, repeated or reordered event. It had four findings. None could give a wrong answer, and all are mended:

- The simulator's supervisors accept `MustRestart` in every run, so a guard against forks that stops a healthy node would go unnoticed. They have since been [made strict](changed-tests/forks.md).
- A writer's refresh could adopt an older layout than its sender had. Every segment that only the older one has is sealed, and a writer's lanes never overlap, so that cost only round trips. An older layout is now ignored (`a_refresh_that_ends_late_does_not_bring_sealed_segments_back`).
- A repeated deletion's urgency was worked out before its call had its turn, so its answer could wait on a full log. Urgency only chooses which room an entry may use. It is now worked out in the call's turn (`a_repeated_deletion_that_waited_for_its_turn_does_not_wait_for_room_too`).
- A call with orders joined the queue only when it was first polled, so a later one could overtake it. A container takes only the next number, so those orders were only sent again. A call now joins as it arrives (`a_call_that_waits_for_its_turn_is_not_overtaken_by_one_that_is_polled_first`).
