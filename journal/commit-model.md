# Models of commits, detours, scales and cuts

A commit is answered at its decision, and its targets pull what they lack afterwards. So merges, measures and seals wait in queues
inside a container, and a client may act on an answer while its events are nowhere to be read. That is much less waiting than in the
protocol before it, which verified and copied every shadow before deciding, and it has many more races. It was modelled before it was built.
The models are `specs/src/commit/` and `specs/src/group.rs`.

## What they found

The protocol holds at these bounds, with five things that its design had wrong or had left unsaid. Each was suspected while the
model was being written, and then confirmed by a counterexample. The exhaustive searches found nothing further.

1. **A deposed holder turns committed events into damage** (`OnlyOwnersSayMissing`). The design merged a marker of damage for a shadow
   that is missing though its transaction has not been swept. But after a failover the client writes to the new owner, and the pull may
   reach the old one, which has no such shadow. The marker is permanent, and the events were intact. Anyone may serve bytes, but a holder may say
   "missing" only once its log has shown that it is still the owner.
2. **A deletion looks like damage** (`DeletedIsNotMissing`). The order to delete reaches a shadow's container before it reaches the target, which
   then finds the shadow missing. The holder must say "deleted", and the target must wait for its own order, which the same record queued.
3. **The last merge does not make a commit readable** (`ReadableAfterPublishing`). A successor can be merged into while its predecessor is
   unsealed, and no reader gets there. A caller who waits until its commit can be read must wait for publication too. The time for which an
   outcome is remembered must start no earlier, or an open stream's commit could be forgotten before it was answered. (Forgetting is not modelled.)
4. **Steps that a deletion cancels count as complete, which is wrong for a cut** (`DeletionRefusesCuts`). A cancelled measure has no length, so the
   cut must be refused. Nor may the deletion itself release a commit that waits for publication (`DeletionAnswersNoCommit`): the predecessor may
   have heard of neither the seal nor the deletion, and takes the client's next write ahead of the commit.
5. **An open stream's scales and commits take turns only if the hand-over has no gap.** A scale that waits for pulls holds the commits that would add
   more. It must hold them until its seals are logged, and not only until the pulls end (`HoldsLastUntilTheSeals`). Those commits must then be decided
   with the seals (`HeldCommitsFollowTheSeals`), or a third commit's pulls let the next scale hold them again.

One rule turned out to be needless. A sweep had to be an order in the queue, so that it could not overtake a merge. That no longer suffices, since
the holder's queue says nothing of the target's (`SweepAfterLastMerge`). And once a transaction counts as ended only after its last merge, a sweep may arrive
at any time, which is how the model sends it.

Publishing carries more of the design than it seems to. Each of these breaks a promise without any failure:

| taken out | what happens |
| --- | --- |
| an open stream's commit waits for its epoch to be published | the client's next write goes to the unsealed predecessor, ahead of its transaction |
| publishing waits for seals | one client writes to the successor, and then another to the predecessor |
| publishing waits for earlier epochs | the same, two epochs apart |
| a cut waits for its epoch to be published | a write made after the answer lands before the cut, or a commit that was answered early is left out |

The model of positions found that **a transaction's advances must be checked in turn** (`AdvancesInTurn`, 8 steps). A member joins a shared transaction,
hands in "0 to 1", rewinds, joins again and hands in "0 to 1". Each starts at the committed position, and the output is doubled.
Each advance must start where the one before it left the position.

## Wrong guesses

- The promise that a cut has what was answered before it asked only for *some* of each author's events. That was enough while commits were
  answered after their merges. A measure that overtook a pull did not break it, because the piece that was taken in place was in the cut. It now asks for all of them.
- Two transactions seemed enough to show a starved commit. It takes three: one for each scale to wait for, and the one that both hold. With three, the search
  did not finish in the time that a test may take, so that search starts with the receipts already in (`Start::Asked`).

## What a pass does not show

Progress is checked as "every unfinished state has a step that is no fault, timeout or deletion". That is enough, since every such step uses up
something finite. For the same reason nothing can starve for ever in the model, so it checks bounds instead: under one leader, a scale waits only for the pulls that it first
found, and at most one scale holds a commit. The bound on unmerged bytes is not modelled, and could make a held commit miss its turn.

The model has no clock. In a closed stream a seal may wait for a pull while its siblings are sealed, and readers of all the scaled keys then wait for publication.
That is safe, and only a measurement can say whether it is acceptable.

A held write is not a state, so the three rules that keep one from being held for ever are checked as "in the end, every segment of an open stream
is open or says that it is sealed". For `SealedBeforeClosed` that shows only that a sealed segment which was never opened can exist.

## Sizes

A failover drops what was proposed but not durable, and the leader's memory of which scale waits and which commits it holds.
Wherever there are failovers, the logs lag. A *move* replaces one segment by one other.

| scales | transactions | stream | also | states |
| --- | --- | --- | --- | --- |
| split | 1 | closed | 2 failovers | 42,348 |
| merge | 1 | open | 2 failovers | 26,805 |
| none | 1 | open | 2 failovers, a write, a cut | 52,040 |
| none | 1 | opening | 2 failovers, a detour, a write | 107,130 |
| none | 1 | closed | a failover, a detour, sweeps, a deletion | 18,116 |
| move, move | 1 | closed | a failover, a detour, sweeps, a deletion | 1,807,520 |
| split, merge | 1, of three events | closed | | 49,683 |
| merge, split | 1 | closed | a detour | 278,270 |
| split | 1, of three events | closed | two detours | 135,251 |
| move one, merge | 1 | open | a write | 73,307 |
| move, move | 1 | opening | a detour, a write | 182,981 |
| split | 1 | open | a write, a cut | 160,019 |
| split | 1 | opening | a write, a cut | 501,902 |
| none | 2 | closed | detours, a cut | 198,020 |
| split | 2 | closed | | 52,131 |
| move, move | 3 | open | detours | 1,207,642 |
| move | 2 | open | a failover, detours | 58,156 |
| split | 1 | closed | a detour, timeouts, sweeps, false receipts | 37,606 |
| split | 1 | open | a write, a cut, a deletion | 448,793 |
| split | 1 | closed | a detour, sweeps, a lost shadow | 31,438 |
| positions | 3 | | 2 events, 3 joins, 2 hand-overs | 2,823,489 |

With the counterexamples for 42 rules, the searches of commits take about 85 s of CPU, against 55 s for the protocol before. The ten larger searches in
`specs/src/main.rs` also hold, in about 5 minutes on 8 threads of a busy machine. They include a failover, two scales, a detour with its late copy, sweeps and a deletion
(9.8 million states), and an opening, a write and a cut during two scales (9.9 million). Another races an opening, a write, a cut, a scale, a detour, sweeps and a deletion (3.6 million).
With lagging logs and a failover as well, that one had neither finished nor found anything after five minutes, and is not kept.
Positions also hold with four joins (87 million).

Positions are a model of their own, because they meet the rest only in the one record that decides.
