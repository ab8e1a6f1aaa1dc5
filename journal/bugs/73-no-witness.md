# Bug 73: a registry that has gone back is not noticed if no running log server is a witness

This bug is open.

## How it showed

An independent review of [bugs 7](07-takeover-on-a-stale-registry.md) and [68](68-accepted-stale-registry.md) made three cases in the simulator.

1. All three servers of a ledger went down just before a backup of the registry, and the log went on with three others. After a restore, only the first three
   were started. A takeover went on with 1 of 11 acknowledged entries. With only two of the three, it waited.
2. The controller's log went back unnoticed, and the leader could not reach the one container that would have shown it. A commit was acknowledged, and never merged.
3. As in 2, but the leader changed before the container answered. The commit was then called readable, though it was never merged, and the cluster went on.

## Cause

Only a log server that ran during the lost time, and reached the registry, can tell that it is missing. The last second or two have no witness at all.
In 2, a commit waits for no host. In 3, a leader cannot tell which of the orders in its log an earlier one has sent, and takes them all as sent.

## Fix

None. In 1, the running nodes have exactly what they would have if the other servers had failed and nothing had been written since, and the cluster must go on then.
In 2, the leader sees only a host that is away, and a commit must not wait for that. So neither can be fixed without giving up a promise of progress.
The runbook now says to start every log server before any other node after a restore, so that the witnesses speak first.

3 can be turned into 2, which at least makes the cluster read-only. The controller's log would have to say, for each container, that a leader has had its first answer,
before that leader sends it anything new. This has not been tried. It needs care on a full log, where the orders that would make room would wait for that record.

## Tests

`cargo test -p anabranch-sim --test log_hazards unwitnessed::` has the three cases, which are expected to fail, and a control for the runbook's advice.

## Cost

None.

## What failed on the way

Comparing a checksum of the container's last order was considered for 3. It is not enough, since a log that has gone back hands out the same ids again, and so can make the same order.

## Attempt to break it

There is no fix to break.
