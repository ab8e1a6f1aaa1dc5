# The ledger protocol

The starting design was BookKeeper's protocol without striping or ensemble changes. Four of its rules changed on the way.
[ledger-model.md](ledger-model.md) has the state counts and the counterexamples.

## A roll does not stop acknowledging

**The problem.** The design said that a rolling writer stops acknowledging, then closes its ledger by compare-and-set. It
also said that a ledger with a quorum goes on while the registry is down. The two conflict. If the registry fails after
the write is sent, the writer cannot know which ledger a takeover would read, and must stay stopped. That is not rare:
the machine whose loss causes the roll may also have held etcd's leader, and an election took 1.0 to 1.7 s
([registry.md](registry.md)).

| option | stall | cost |
| --- | --- | --- |
| Stop, write, go on | one registry write, or the whole outage | none |
| Read the registry first, and stop only if it answered | the same, less often | the promise is still false |
| Open the next ledger in the registry first, and choose the boundary later | none | a takeover must recover two ledgers, and needs a quorum in each |
| **Send to both ledgers until the registry answers, and acknowledge on a quorum of each** | none | entries are sent twice for a few milliseconds |

The last is a `min` over a list of one or two ledgers in `window.rs`, and a takeover does not change at all.

**What it broke.** Entries now reach a ledger before the registry knows of it. If a takeover wins that race and opens *its*
next ledger under the same number, servers answer its appends as repeats of the old owner's. The model found this before the
code existed. A ledger's number now includes its owner's epoch.

## A restarted server is believed by lineage, not by position

The design believed a restarted server whose disk was at or past the position last noted in the registry. But a wiped
server notes a new position within a second. After one more restart it is "at its mark", and is believed. So a server that
finds itself behind its mark draws a new *lineage*, and a ledger remembers each member's lineage beside its boot.

## A takeover ends the ledger at the lowest entry that is provably absent

The design took the longest tail. That depends on reading entries which were never acknowledged, and of which there may be
one damaged copy. The lowest provable end is the same with the fewest answers, and needs less with more.

**A wrong guess:** that this was safe under belief too. With five copies, one server rolled back and one away, three
believed servers could outvote the one that answered *with* the entry. Belief now never overrules a copy.

## The reserve has two layers

With one reserve, a long outage of long-term storage lets the controller's records use it up, at one disk block each. Then
tiering's record cannot be written, and nothing can ever be freed. So records that only order things may use only part of the
reserve, and those that free room may use it all. A ledger is a prefix, so an entry is sent with the urgency of the most
urgent one behind it.

## Smaller things

- A lost connection does not end a member. It is sent the entries it lacks, so a brief reset costs no roll and needs no registry.
- Copies are written back in order, and stop at the first failure. The model showed that a gap can block the next takeover for ever.
- Servers learn of truncation from the survey that also tells the owner their room, their holes and whether it pins their
  files. One periodic call does what would have been four.
