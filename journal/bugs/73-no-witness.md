# Bug 73: a registry that has gone back is not noticed if no running log server is a witness

Case 1 is open, and has no fix that keeps the promise of progress. Case 2 is fixed, but for a narrower form of it. Case 3 is fixed: the cluster becomes read-only, and the commit is not called readable.

## How it showed

An independent review of [bugs 7](07-takeover-on-a-stale-registry.md) and [68](68-accepted-stale-registry.md) made three cases in the simulator.

1. All three servers of a ledger went down just before a backup of the registry, and the log went on with three others. After a restore, only the first three
   were started. A takeover went on with 1 of 11 acknowledged entries. With only two of the three, it waited.
2. The controller's log went back unnoticed, and the leader could not reach the one container that would have shown it. A commit was acknowledged, and never merged.
3. As in 2, but the leader changed before the container answered. The commit was then called readable, though it was never merged, and the cluster went on.

## Cause

Only a log server that ran during the lost time, and reached the registry, can tell that it is missing. The last second or two have no witness at all.
In 2, a commit waits for no host. In 3, a leader could not tell which of the orders in its log an earlier one had sent, and took them all as sent.

## Fix

**Case 3.** Before a leader logs anything that may queue an order, it logs `WithholdOrders` for the containers that it has not heard from. When one answers in step, it logs
`ReleaseOrders`, and sends the orders once that is durable. A later leader so knows the last order that can have been sent, and believes no answer beyond it.
A release that orders wait for may use the log servers' reserve, as a placement does, since one of those orders may be the deletion that makes room.

**Case 2.** A container's acknowledgement of a transaction's append carries the number of its last order, and the receipt passes that on. The leader turns away, as "not applied", a receipt that names an order
which no leader of its log can have sent. It waits for no host to do so. Only the container's own answer makes the cluster read-only, so a client that lies holds up only its own commit.

Every commit that has events has such a number from some container, and a sweep goes to every container within about a second of any transaction's end. So what is left of case 2 needs all of these at once:
no log server is a witness, no container that took the commit's events had an order in the lost time, and those that had one are out of the leader's reach.
The commit is then acknowledged, and is never merged. The leader cannot refuse it, since it sees just what it sees in the test's control.
The commit is in the log and its events are in shadows, so `salvage` could be made to print it. That has not been built. It must first be shown that a transaction whose id was used in the lost time cannot get the earlier one's shadow.

**Case 1** is narrowed in two ways.

- Long-term storage is now a witness. A host stops as it starts if the storage's badge is two generations ahead of the registry ([bug 74](74-copy-of-a-running-cluster.md)). That takes two renewals in the lost time, so a few seconds of tiering.
- An independent check found that servers which had only *started* on a stale registry then refused the newest, so that the runbook's cure failed. A boot's first mark now counts on the disk only in the sum of all marks.

## Why case 1 has no fix

Take six log servers, and a log whose open ledger is on A, B and C. Those three crash, and the registry is backed up. Compare two runs from there.

| | the quiet run | the busy run |
| --- | --- | --- |
| next | nothing is written | the log rolls to D, E and F, and acknowledges events. Long-term storage is unreachable |
| then | everything loses power | everything loses power, and the registry's disk is put back to the backup |
| at last | the registry, A, B, C, the storage, a host and a controller start. D, E and F stay down | the same |

The guarantees fix what happens in both. In the busy run, a quorum, the registry and room are all there, so the events must be acknowledged, with or without the storage. In the quiet run, every member of the open ledger answers, so the takeover must go on.

Now look at what the nodes that start can read. A, B and C were down, so their disks are the same in both runs. The storage was out of reach, so it is the same. The registry is the same, byte for byte, with its revision and any
identity or count of restarts that it keeps. Hosts and controllers keep nothing, and a clock shows only that time has passed, as it has in both. So whatever the nodes do in one run they do in the other, and the takeover goes on in the busy run too.

A fix must therefore give up one of those two steps, which are both promises:

- Telling a second place of each new ledger before it acknowledges stops appends and takeovers whenever that place is away. Storage is allowed to be away, and another log server may be among those that stay down.
- Making a takeover wait for other servers meets a witness for certain only if it waits for all but one, since two can acknowledge an entry. Two dead servers would then stop every takeover. It cannot be kept for takeovers after a
  restart, since A, B and C may have been cut off and not crashed. It would also miss servers that joined after the backup.

So the guarantee that a stale registry is noticed holds only if a witness runs. The runbook says to start every log server before any other node after a restore, so that the witnesses speak first.

## Tests

- `cargo test -p anabranch-sim --test log_hazards unwitnessed::` has the three cases. Case 1 and the narrower form of case 2 are expected to fail.
  One control checks the runbook's advice and its cure, and another that withheld orders are merged if no log has gone back, also after a change of leader.
- `cargo test -p anabranch-sim --test log_hazards reserve::a_deletion` has a deletion withheld on a full log.

## Cost

An answer to a transaction's append has one more number, and a receipt one for each container. The controller's log does not keep them, but its format changed.

The controller's log has two new records, and its snapshot a new field. An order that is queued before its container's first answer to a leader waits for one more write to that log.
On a full log, that takes at most one entry of the reserve for each container and leader.

## What failed on the way

Comparing a checksum of the container's last order was considered for 3. It is not enough, since a log that has gone back hands out the same ids again, and so can make the same order.

With the release kept out of the reserve, a deletion on a full log never ended. The first of the `reserve::a_deletion` tests fails in that way.

## Attempt to break it

The fix of case 2 has not been attacked yet. An independent review read the fix of case 3, and found neither a hang nor a false alarm. The last released order never falls, and none is sent before its release is durable, so no leader underrates what was sent.
Every new leader asks every owner, and every answer in step releases what is withheld. It ran the test of case 3 and its control on 20 more seeds, and both passed.
It checked the changed helper in `unwitnessed.rs`. The two older tests have the same steps, times and seed, and now also require that the cluster becomes read-only.

One limit is known by reading: orders are still compared by number, so a log that goes back, is written to, and is then replaced by the first version can go unnoticed.
