# A model of the ledger protocol

The protocol departs from BookKeeper's in three ways that nothing had checked: fences are not on disk, a roll does
not pause acknowledgements, and a restarted server may be *believed*. The model is in `specs/src/ledger/`.

## What it found

Three flaws in the protocol as first written down. Each was suspected while the model was being written, and then
confirmed by the search. Each fix is now a rule with a switch, and a test prints the counterexample.

1. **A ledger's number could be used twice** (`FreshNumbers`, 10 steps, no fault but a takeover). A rolling writer sends
   entries to ledger *n+1* before its compare-and-set. A takeover wins, and opens its own *n+1*. A server that has the
   old writer's entry answers the new writer's append as a repeat, and an entry is acknowledged with one true copy.
   Fix: no two owners ever use the same number.
2. **Belief lost an entry with only two of five servers failed** (`BeliefYieldsToACopy`, 12 steps). It is on A, B and C.
   A is rolled back, but not to before its mark. B stays away. C answers *with the entry*. A, D and E lack it, so it
   was "absent". Fix: belief never overrules a member that answered with a copy. With that, belief also need not
   wait for a member to be missing, only for the time to pass.
3. **Copies written back out of order blocked the next takeover** (`WriteBackInOrder`, 9 steps). Entries 0 and 1 are
   only on A. A takeover gets 1 onto another server, but not 0, and dies; then A dies. That server's end is 2, so 0 is
   not provably absent, and nobody has it. Fix: each server gets its copies in order.

## When belief is wrong

The claim was "only if two of the three copies have failed". It holds, and the model checks something sharper: unless
a quorum of disks have failed, a loss needs a disk rolled back to *at or past its mark* but before an
acknowledged entry, and also the failure of every other holder. A wiped disk, a damaged one, or one behind its mark
never causes a loss together with a server that stays away: recovery waits. The search also reaches the loss, so the
window is real. It is as wide as the mark lags.

- Without the mark, a wiped disk is believed (9 steps).
- Comparing the disk with the latest mark is not enough (10 steps). A wiped server starts, notes a new mark, and at its
  second start is at that mark. Hence the lineage.
- Without belief, one restart and one dead machine can block every takeover (9 steps). With it, a takeover finishes
  after a power cut that one machine does not survive.
- A member that answered with the entry may be given up only after a whole wait of its own (`WholeWaitForEach`).
- Once every member has answered, belief needs no wait. Otherwise one bad disk blocks an owner that never believes.
- With five copies, "four of five lack it" loses an entry to two bad disks (13 steps).

One limit stays. A server reports damage, or a disk behind its mark, for one boot only. If a quorum of disks fail, those
servers each start twice, and the rest never had the entry, then all members lack it and the log is closed short. No
copy exists by then. An empty disk reports no damage even once, so the same follows if a quorum of disks are wiped.

## Sizes

These were counted before the model could give up on a server that had answered, which adds states wherever there are restarts.

| copies | entries | rolls | takeovers | restarts | disk faults | also | states |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 1 | 0 | 1 | 3 | 0 | unsynced writes | 11,628 |
| 3 | 1 | 0 | 1 | 3 | 2 | | 213,020 |
| 3 | 2 | 0 | 1 | 2 | 1 | | 838,882 |
| 3 | 2 | 1 | 1 | 0 | 0 | | 3,016,047 |
| 3 | 1 | 1 | 1 | 1 | 1 | | 548,956 |
| 3 | 1 | 1 | 1 | 0 | 0 | a spare | 43,444 |
| 3 | 2 | 0 | 2 | 0 | 0 | | 26,241 |
| 3 | 1 | 0 | 2 | 1 | 1 | | 110,303 |
| 3 | 1 | 0 | 1 | 2 | 1 | unbound members | 59,318 |
| 5 | 1 | 0 | 1 | 2 | 2 | | 792,208 |

These and the 16 counterexamples took 6 s on 8 cores of a busy machine. Two choices keep them small. There is no
network: any request that could have been sent may arrive at any time. And all that anyone knows about a server is kept
beside it, so states that differ only in the order of their servers count once.

Eight larger searches (`cargo run --release -p anabranch-specs ledger`) also hold, in about 4 minutes. The largest, with
5 copies, 4 restarts and 3 disk faults, has 57 million states.

## A wrong guess

The first version let a server confirm a write only when asked again after its fsync. So taking out "the fence waits
for earlier writes" broke nothing, and that switch's test failed. A real server's reply is already waiting when the
fence arrives. The model now has such replies, and the counterexample takes 10 steps.
