# Keepers: no copy of the registry can make a log go back

## The problem

Each log's list of ledgers was only in the registry. A takeover trusted it if a *witness* showed that connections to most members of etcd had lasted, and otherwise waited for every log server.
Five rounds of bugs had each closed one way in which etcd goes back unseen. Then [bug 1740](bugs/1740-old-etcd-member-forks-the-cluster.md) showed that one member with an old disk leaves the other two connected, and answering from different data. It forked the cluster in 10 runs of 10.

## The options

| option | verdict |
| --- | --- |
| Ask etcd more: compare members, terms or a fresh nonce | Members that had diverged passed all three in three runs of nine. |
| Make nothing last until log servers have confirmed a restarted registry | Tried before. It broke three fault tests, and needs the restart to be seen. |
| Keep the record on the ledger's own servers, as Raft does | No fixed set and no hot spot. But a log could never leave two dead members of three, nor one of two. |
| Keepers for each log, the nearest five | The owner could change the set, so keepers would need no protocol of their own. But a log's first set needs an anchor anyway, and any three neighbours would stop some log. |
| Witnesses as they were, and keepers only while a member of etcd is away | The only design that passes every older test. It deletes nothing, keeps the survey of every server, and still reasons about a broken etcd. |
| Keepers that check the registry's record, and refuse one that does not follow | Two authorities. A truncation in a diverged registry reaches log servers before any keeper has refused it. |
| **One set of keepers as the authority, and the registry as a copy** | Chosen. |

## Why some tests had to change

Older tests with six log servers demanded progress when the ledger's three died together, and also when the other three did. Each half cannot tell a dead other half from one that is cut off.
So if both halves may go on, both do go on in a partition, and only the registry keeps them apart. A registry that has diverged does not. **No rule passes both kinds of test and ends bug 1740.**

The same argument holds for three servers, with time in place of the partition. Let A be silent and B have just restarted. A and B may have stored a record without C, and B's disk may be older than that. Only the registry could say that it is not, and a snapshot of B's machine takes both back.

[The changed tests](changed-tests/keepers.md) are those that demanded such progress. Three things keep the cost low:

- The set follows failures, so the wait needs most keepers to fail within 0.1 s of each other, or 4 s for silent machines.
- The set shrinks to two. "One machine of three is down, and another restarts" then goes on, even with its member of etcd, where it used to wait.
- Keepers are chosen far apart in the ring, so among ten or more servers no ledger begins with most of them. Replacements can undo that.

Shrinking has a price too. A keeper that was only cut off is dropped, and cannot stand in if another then dies before it has been taken back. A dead machine and a later restart seemed far more common.

## What differs from the proposal

- **A restarted keeper is a new keeper.** The proposal had a catch-up and a change of the set. Here a set names boots, so one round of Paxos does both, and the model has one mechanism to check.
- **After a power cut all five must answer,** and not four. Four allow for one old disk, but a cluster with five copies is promised two. Takeovers already waited for every member of a ledger.
- **The registry's copy counts.** A takeover goes by the later of the two. So an upgrade, a restore and an offline backup need only an empty first set, and the loss of all keepers loses nothing.
- **Incarnations stay,** since the controller's continuity and the fork guard use them. Marks stay, since a stale registry also revives tokens and drains. The witnesses, the strays of lost rolls and the join are gone.

## Wrong guesses

- A keeper was to be replaced after half a second of silence, found by a poll each second. A test that crashed one server and restarted it a second later, as another was lost, then stalled. Each keeper now holds a stream open to the next.
- All keepers asked each other every second, which took an idle cluster of ten from within 15 messages a second for each log server to 19. Each now asks only the next, and alerts the rest.
- Owners were to learn of a new set only from the registry. Keepers that had lost the registry then sealed the set that owners knew, and a roll waited. A member now names the later set.
- Drained servers were to leave the set at once. With two servers left, the loss of one then needed a declaration where an undrain used to do. They now stay for want of three.
- A keeper whose disk hung, and that had nothing to write, answered for ever. A check of its disk now makes it write. One that did have something to write never failed a call either, since its heartbeats went on.
- A declaration was thought to need no date, since the set drops its server at once. A review showed two ways round that: a set that shrinks to one, and a keeper that is declared while too few are left to drop it. A set now has two at least, and a declaration must follow the others' restarts.
- A keeper whose disk hung was dropped even from three, so the log did not go on when that disk recovered and another hung. It now stays for want of three.
- The keeper's files have a 256th of the budget each, from 16 KiB to 4 MiB. At 2 KiB, storms outgrew them. Records that outgrow them [take room from the journal](bugs/1901-keepers-files-outgrow-the-budget.md).

## Failover, and what etcd is still needed for

A lost zone leaves three keepers of five, so takeovers do not wait for the set to change. A takeover makes two synced calls to the keepers, which share their syncs among all logs. It surveys nine servers and the log's own, in place of all of them twice.

A takeover still calls etcd five times in turn. [Its election is short enough](etcd-election.md) not to matter.

## What is left

- With three log servers, [one that returns just as another goes](bugs/1831-two-of-three-servers-are-not-enough.md) is not enough. That is by design.
- A keeper whose disk hangs cannot be declared lost until it is stopped. It now [votes from memory](fit-keepers.md), so that is seldom needed.
- Only a storm of its own has a registry whose members diverge, and it has one log and no hosts. The general storms must end in progress, which a diverged registry need not allow.
- The model has no sets of five, no new founding, and no [restart of only a process](bugs/1903-two-killed-servers-wait-for-the-third.md).

The 24 mutants in `keepers.toml` that the simulator judges have been run, from one build that had a switch for each. All were caught but `old-snapshot-joins`, which the rule for bug 1601 had hidden, and which has a new test.
