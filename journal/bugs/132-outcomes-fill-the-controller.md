# Bug 132: remembered outcomes use up `transaction-bytes`, and transactions and cuts stop for minutes

It broke P1 of [the promises](../../docs/reference/promises.md), and lost nothing.

## How it showed

An independent check ran `anabranch-audit run --seed 7051 --faults 104 --failover-faults 0`, in a release build with the fixes of [bug 118](118-stages-fall-behind.md). The cluster was secure, with budgets of 24 MB.
For 56 faults every client went on within 13 s of a healing. Then, under nine minutes in and after about 13,400 transactions, every new transaction and every cut was turned away for over two minutes, with
`the cluster has no more transaction-bytes to spare of the 2031616 that all its clients share`. No transaction was open, and the log was half empty. It ended by itself.

Earlier runs of that seed were throttled too much to get there.

## Cause

Each outcome was charged 40 bytes, its owner's name and 28 bytes for each participant, for ten minutes of the leader's clock. The total is a twelfth of the budget.
One client may hold three quarters of it, and begin things within three quarters of that: 1.14 MB here, or about 22 transactions a second. The load made 26.

The limit is [documented](../../docs/reference/limits.md#what-the-controller-holds), and the errors were true. But the guarantees do not list it among what progress needs.
Nothing slows a client as it nears the limit, so it stops dead until its oldest outcomes expire. And cuts were held to the same limit, so readers stopped too.

## Fix

1. An outcome was spread over four maps, with its id and attempts repeated, and the owner's name each time. Those of one owner and one second are now one batch, and only the batches are in the snapshot (`state/outcomes.rs`).
   An outcome is charged exactly what it takes there: about 18 bytes with one participant, where it was about 85. Fenwick's 5,000 transactions a minute now fit one client's share of a budget of 24 MB.
2. Cuts have room of their own: a third of each limit, whatever transactions and outcomes hold. What they take of it does not count against receipts, joins or decisions.

There is still a limit. One client with a budget of 24 MB can keep up about 100 commits a second, and beyond that its new transactions wait. Cuts share that limit only once cuts alone hold over a third of it.
Repeated cuts of a stream stop at a quarter, so that takes many different streams, or very wide ones.

## Tests

In the controller's `state/tests/accounts.rs`:

- `five_thousand_commits_a_minute_fit_a_budget_of_24_mb_and_each_is_remembered_for_ten_minutes` and `cuts_go_on_though_outcomes_have_taken_all_that_each_client_may_hold` fail without the fix.
- `a_new_leader_knows_the_outcome_owner_and_participants_of_each_ended_transaction` and `cuts_leave_room_for_the_receipts_of_what_is_open` hold what the fix must not break.

## Cost

- The controller's snapshot changed. An outcome is kept for up to a second longer.
- `transaction-bytes` can pass its total by a third, which is a 36th of the budget. All the controller's limits then come to 22% of the budget, where they came to 19%. The reserve's rules allow for a quarter ([bug 23](23-reserve.md)).
- Outcomes used to be charged more than they took, so a snapshot at the limit is now about half as large again. At any given rate it is smaller.
- The same limit holds over four times as many outcomes. By arithmetic each takes about 130 bytes of memory, so the default total of 96 MiB could take 700 MB, and a new leader rebuilds their indexes. That was not measured.

## What failed on the way

Letting cuts use the quarter that is kept for finishing things was rejected on paper. With three busy clients the first has none of that left, and cuts that wait for a stuck container would hold up receipts.

## Attempt to break it

An independent review found no fault. It ran only the state's unit tests.

- It added `clients_at_their_limits_get_the_same_answers_from_every_leader_for_as_long_as_outcomes_are_kept`. Four owners begin, join, commit, abort and cut at their limits, among sweeps and changes of leader.
  After each step it checks every outcome, owner and participant, that none is forgotten early, that the snapshot is no larger than what is charged, and that the total is within four thirds of its limit.
  It passed on 400 seeds, and keeps ten. It fails if outcomes expire a second early, or if a new leader loses their owners.
- A leader's timeout grows with its snapshot's bytes, so denser outcomes must not be slower to read for each byte. In a development build, 300,000 took 70 ms for 5.9 MB, and a copy of the old layout took 237 ms for 20.6 MB. That is the same rate.
- By reading: a client may choose short attempts, which are charged as little as 3 or 4 bytes each and take about 50 of memory. They were charged 28. Its quota still bounds them. That was not measured.
- A snapshot at all the limits was compared with the reserve only by arithmetic.

## On real processes

An independent check ran seed 7051 again with the fix. It passed all 104 faults, with over 21,000 commits in 20 minutes.
