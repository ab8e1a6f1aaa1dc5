# Bug 1831: two log servers of three can be up, and acknowledge nothing

## How it showed

Of three log servers, C is cut off or stopped for 8 s. B then goes, just as C returns. A and C reach each other, but appends wait until B returns or is declared lost.
Release 0.3.0 went on after 0.3 to 2.2 s. If C was only cut off, and is back 0.3 s before B goes, nothing waits.

## Cause

The keepers shrank to A and B, and a set of two needs both to change. The logs had left C too, and cannot move back without the keepers.

## Why it stays

**This is by design.** Nothing is lost, and `declare-lost` ends the wait. With three machines, only one of these two can go on without an operator:

1. C is away, and A restarts. A and B go on.
2. C returns as B goes. A and C go on.

Suppose that both could. Cut B off, and let A and C acknowledge events, by the second. Then let C fall silent, and put A's machine back to a snapshot, with its member of etcd. B now sees just what it sees in the first case, and goes on without those events.
`a_set_of_two_forks_if_the_server_that_it_has_dropped_may_stand_in` finds that fork in the model. Release 0.3.0 allowed both because it trusted etcd, which was [bug 1740](1740-old-etcd-member-forks-the-cluster.md).

| option | verdict |
| --- | --- |
| Never shrink | The second goes on if C was only cut off. But while a machine is dead, any restart of another stops the cluster, and the fault tests demand that case. |
| Shrink only after a minute of silence | It swaps the two stalls within that minute. The tests restart a survivor 4 s after a power cut. |
| Make one server necessary to every quorum | Half of each case goes on, and the loss of that server stops everything. |
| Let B vouch that A cannot have left, since it saw A restart at once | Safety would rest on a clock, and a reboot is too slow for it. |
| Let only a running owner go on with any two | Its entries are then on A and C, so the takeover in the first case must wait in its place. |
| **Shrink at once** | Kept. The wait needs two machines to be away together, or within a moment of each other. |

A fourth log server ends the stall, since it takes C's place.
