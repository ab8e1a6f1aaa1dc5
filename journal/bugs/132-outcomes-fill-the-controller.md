# Bug 132: remembered outcomes use up `transaction-bytes`, and transactions and cuts stop for minutes

**Open.** It breaks P1 of [the promises](../../docs/promises.md), and loses nothing.

## How it showed

An independent check ran `anabranch-audit run --seed 7051 --faults 104 --failover-faults 0`, in a release build with the fixes of [bug 118](118-stages-fall-behind.md). The cluster was secure, with budgets of 24 MB.
For 56 faults every client went on within 13 s of a healing. Then, under nine minutes in and after about 13,400 transactions, every new transaction and every cut was turned away for over two minutes, with
`the cluster has no more transaction-bytes to spare of the 2031616 that all its clients share`. No transaction was open, and the log was half empty. It ended by itself.

Earlier runs of that seed were throttled too much to get there.

## Cause

Each outcome is charged 40 bytes, its owner's name and 28 bytes for each participant, for ten minutes of the leader's clock. The total is a twelfth of the budget.
One client may hold three quarters of it, and begin things within three quarters of that: 1.14 MB here, or about 22 transactions a second. The load made 26.

The limit is [documented](../../docs/security.md#what-the-controller-holds), and the errors were true. But the guarantees do not list it among what progress needs.
Nothing slows a client as it nears the limit, so it stops dead until its oldest outcomes expire. And cuts are held to the same limit, so readers stop too.

## Fix

None yet. Cuts could use the quarter that is kept for finishing things, since they have a share of their own. An ended outcome could be stored in fewer bytes, and charged so.
