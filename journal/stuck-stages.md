# Stuck stages

The manual is [docs/guides/state.md](../docs/guides/state.md#a-stuck-stage).

## The problem

Tried as a new user would, [a hung worker](bugs/2200-hung-worker-keeps-its-keys.md) held half of the cards for seven minutes under "All is well". The advice for an event that crashes its process was to reset the group past it, which skipped 274 or 1,000 of 1,999 good events.

## Who finds the hang

| option | verdict |
| --- | --- |
| **A watchdog in the client, which leaves the group.** Chosen | Only the client can tell a program that has hung from one that waits for the store. Leaving is the same record as a timeout, so exactly-once needs no new argument |
| The controller evicts a member that has lag and no commit | It would cover old clients. But an outage, a long restore or a long interval looks the same, and evicting those makes them worse |
| Stop the heartbeats | It takes `member_timeout` longer |
| A deadline for the whole batch, as Kafka's `max.poll.interval.ms` | Release 0.3.0 promised that a late batch is kept for as long as the stage goes on writing. So the clock restarts at each write. A loop that writes for ever is not caught, but shows as a group that is behind |

The first idea was to count a program as alive while one of its calls is pending. A call can be pending in an event loop that another task has blocked. So the watchdog wakes the call, and only a poll counts. A write on the fast path costs one store to an atomic.

## The default

Release 0.3.0 asked that `transaction_timeout` be twice the slowest event. Yet an event of any length was committed if the stage wrote only after it, since a transaction begins at the first write.
With a fixed deadline such an event would go round the workers for ever. So the default is two minutes, and a worker that comes back allows itself twice its absence, for sixteen such periods. Keeping that for ever would let one outage of a scoring service switch the watchdog off. Ending it at the next commit would be too soon, since the event is then with another worker.

An event that hangs every worker now stops them all, one by one, where it used to stop one. Kafka has the same trade. The log names the batch, and the status shows the group.

## Skipping one event

| option | verdict |
| --- | --- |
| Move the position of the event's key alone | It also skips that key's earlier events that are not committed |
| Wait until all before the event is committed, and then move past it | The worker that crashes is the one that would have to commit them |
| **A list in the group, which goes to members with their shares.** Chosen | It is exact, and workers can be running |

A worker may have made output from the event before the skip, and commit it afterwards. So the skip evicts the key's holder in the same record. That also frees a worker which hangs on the event, and spares the wait for a crashed one's timeout.
An id from outside may lie inside an event, so the client finds the event by reading from the committed position, within that segment's keys.

## When a group is behind

A fixed threshold would call a stage with an hour's interval stuck. So a member states its interval when it joins, and the limit is twice that plus 30 s. A member's last commit is not in snapshots, since that would change what old records do.

## A whole pipeline

A fraud pipeline of five groups took 40,000 payments, with 5,000 imported balances, a table of merchants, four killed workers, an event that ended its process, and a worker that hung.
The status named the hung worker, and its keys moved at the default timeout. One `group skip` freed the other stage. Each payment came out once, and 500 sampled balances were right.

The first test of a stage that goes on writing let its mutant survive, since every write came after the tick, and so took the path that waits.
