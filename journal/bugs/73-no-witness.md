# Bug 73: a registry that has gone back is not noticed if no running log server is a witness

Cases 1 and 2 are open. Case 3 is fixed, in that it now ends as 2 does: the cluster becomes read-only, and the commit is not called readable.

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

**Case 1** has no fix, and a second review agrees. The running nodes have exactly what they would have if the other servers had failed and nothing had been written since, and the cluster must go on then.
Two servers are enough to acknowledge an entry, so only a wait for all but one of the cluster's log servers would be sure to meet a witness.
The runbook says to start every log server before any other node after a restore, so that the witnesses speak first.

**Case 2** was thought to have no fix, since the leader sees only a host that is away, and a commit must not wait for that. This is true only if the container is away for the client too,
and the events take a detour. Two things are left to try, and neither has been built:

- In the test, the client does reach the container. Its acknowledgement could carry the number of its last order, under the voucher, and the receipt could pass that on.
  The leader would refuse a commit whose receipt names an order that was never sent, and wait for no host. This changes appends' answers, vouchers and receipts.
- The commit is in the controller's log, and its events are in shadows, so it need not be lost. `salvage` could read the pieces of withheld merges after each segment's end.
  It must first be shown that a transaction whose id was used before cannot get the earlier one's shadow, or be swept as ended.

## Tests

- `cargo test -p anabranch-sim --test log_hazards unwitnessed::` has the three cases. The first two are expected to fail, and the third fails without the fix.
  One control checks the runbook's advice, and another that withheld orders are merged if no log has gone back, also after a change of leader.
- `cargo test -p anabranch-sim --test log_hazards reserve::a_deletion` has a deletion withheld on a full log.

## Cost

The controller's log has two new records, and its snapshot a new field. An order that is queued before its container's first answer to a leader waits for one more write to that log.
On a full log, that takes at most one entry of the reserve for each container and leader.

## What failed on the way

Comparing a checksum of the container's last order was considered for 3. It is not enough, since a log that has gone back hands out the same ids again, and so can make the same order.

With the release kept out of the reserve, a deletion on a full log never ended. The first of the `reserve::a_deletion` tests fails in that way.

## Attempt to break it

An independent review read the fix of case 3, and found neither a hang nor a false alarm. The last released order never falls, and none is sent before its release is durable, so no leader underrates what was sent.
Every new leader asks every owner, and every answer in step releases what is withheld. It ran the test of case 3 and its control on 20 more seeds, and both passed.
It checked the changed helper in `unwitnessed.rs`. The two older tests have the same steps, times and seed, and now also require that the cluster becomes read-only.

One limit is known by reading: orders are still compared by number, so a log that goes back, is written to, and is then replaced by the first version can go unnoticed.
