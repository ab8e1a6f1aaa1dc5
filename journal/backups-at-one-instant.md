# A backup is of one instant

## The problem

A cut measures each container when its order arrives. Transactions lie wholly on one side of it, since the controller orders them. Writes outside transactions do not.
Kafka Connect writes records, waits for their acknowledgements, and then notes its offset in another topic. If the second topic's container is measured later than the first's, a backup has the offset without the records, and a restored connector skips them for good. With a quarter of the controller's packets to one host lost, 76 to 326 lines of a file never came.
[Bug 2086](bugs/2086-backup-with-a-commit-but-not-its-output.md) was the same fault for a group's commit, and its fix covered only that call.

The rule that covers them all: a backup that has a write has every write and commit that was acknowledged before that one was sent.

## Options

Only the last was built. The others fell on paper.

| option | why not |
| --- | --- |
| Take the cut again if any write came while it was measured | Under a steady load no cut would ever pass. |
| Note each segment's length at one agreed time, with no pause | Clocks would have to agree to within half of a write's latency, which is under a millisecond. |
| Measure compacted streams first, and the others afterwards | It covers Connect, but not a program that keeps its progress in a plain stream. Commits that fall between the two steps would be split. |
| Have clients carry the last cut that they have seen | Kafka's clients cannot, and nor can two processes that share a file. |
| Hold acknowledgements from a container's measurement until the last container's | Every writer waits for the slowest host, each second if there is a standby. The controller would have to hold its commits too, since a commit after the cut's record can cause a write that a late container still includes. |
| Hold *writes* from an agreed instant until their own container has been measured | Chosen. |

## The design

The leader reads each owner's steady clock, picks an instant two such rounds ahead, and tells each owner what its clock will show by then at the least. It logs the cut once all have answered and the instant has passed. Each container takes writes again as soon as it has been measured.
So every write in the cut was taken before the instant, and every write or commit outside it was stored after it. Transactions are never held.

A container waits for its own round trip, the controller's log write and its own order. It waits for another host only if that answers the second call much later than it did the first.

A pause lapses after 250 ms, so that a leader which dies holds no one up. The container notes whether a write then got in. The leader asks afterwards, and if one did, or if the container has moved, the backup takes another cut.
A container whose pauses lapse gets twice as long next time, up to 8 s, since a slow host would otherwise stop all backups.

A segment whose merge is still being pulled is measured only after that, and a write that came meanwhile would lie before the merge, and so in the cut. Its stream's writers therefore wait on. That narrows promise P6, and no other way was found: a cut is a prefix, so it cannot have the merge without the writes before it.
At first those writes kept their place at the head of the container's queue. [They then held up every stream](bugs/2943-backups-pause-holds-up-other-streams.md), so now they give up their turns.

Nothing is stored, so only the protocol changed. The rule holds once the upgrade from 0.4.0 is finalised. Until then the fix of bug 2086 is still needed, and it can be deleted with the next release.

It rests on a steady clock not standing still for the few milliseconds between the two calls. If a virtual machine is suspended just then, that one cut is as cuts were before.

## Cost

Each cut makes four small calls to each container, and holds writes outside transactions for about one write to the controller's log, plus the time to encode the catalog. A standby cuts once a second. A cluster without backups pays one check of an empty map for each append.
That has not been measured on real processes yet: `make bench-standby` is the test.
