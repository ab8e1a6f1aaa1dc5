# Fit keepers: one bad disk must not use up the next fault

## The problem

Independent tests found six ways in which one full, hung or drained disk made the next fault stop everything (bugs [2662](bugs/2662-full-disk-stops-the-upgraded-cluster.md) to [2667](bugs/2667-old-roster-keeps-a-keeper-out.md)).
The proposer asked for a write, the census passed over whoever failed that, and a successor did not ask at all.

`Fitness::check` is now the one test: a server is fit if it has just synced a keeper's write. A start makes the files and writes a frame before the keeper answers anything.

## A keeper whose disk hangs

| option | verdict |
| --- | --- |
| Drop it after some seconds | [Tried before](keepers.md#wrong-guesses). The log then stops when that disk recovers and another hangs. |
| Let it vote from memory like any other | The model forks the set: it forgets its vote in a restart, and a change that one disk has stored is lost with that disk. |
| Also require that most members store their votes | The model takes a log back. Its process restarts, finds the last frame that its memo names, counts again, and serves an owner in the set that it had sealed. The model missed that until such a vote could come earlier than the others. |
| **Also clear its memo until the disk has the vote** | Chosen. The model holds. |

A vote does two jobs. It tells what has been, for which memory is enough, and it binds the future, for which a majority of disks is. Such votes are asked for only when a change cannot do without them.
They are a call of their own, since a keeper of 0.4.0 would take one for stored. So they begin when the upgrade is finalised.

## Two log servers of three

After a power cut from which only A and B return, nothing is served ([bug 2668](bugs/2668-two-of-three-return-from-a-power-cut.md)).

| attempt | what the model finds |
| --- | --- |
| Most keepers suffice, restarted or not | B and C store a record, and B returns on an old disk. |
| They suffice if their disks hold the same | The same, since A missed that record, and B's old disk agrees with it. |
| The registry's marks vouch for their disks | Not modelled apart, since it is the last case again. A and B have two of etcd's three members, and B's snapshot has its member too. |
| Every write goes to all three, and the set shrinks before it goes on without one | A is dropped, and B goes back to before that. [Bug 1831](bugs/1831-two-of-three-servers-are-not-enough.md) has that fork. |

In each, A and B hold exactly what they would after a harmless power cut at an earlier time. So any rule that goes on there loses acknowledged events when one disk of three is old, which the promises allow for. It stays, and `--believe-after` remains the way to choose otherwise.

## Costs

- A successor asks each keeper for a write beside its preload, and once a second while it stays prepared. A failover from a dead host does not wait for that.
- A start makes one more synced write.
- With three log servers, a drained one is a keeper until it is stopped or removed.
