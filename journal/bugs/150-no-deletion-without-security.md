# Bug 150: without security, a stream could not be deleted while the controller's log was full

This is fixed, in two steps. The [second](#what-the-first-fix-left) replaced the first. It lost nothing. The deletion, which would have freed the log, waited for long-term storage to return.

## How it showed

In `log_hazards`, `a_deletion_makes_room_though_it_was_decided_before_the_containers_first_answer` failed twice when other changes shifted the simulator's draws, and passed again after the next shift.
The deletion had no answer in five minutes. Run on twelve other seeds, it failed on one.

## Cause

A trace showed that the deletion never reached the leader. Its client was still waiting for a request id, which must be logged first.
On a full log only an administrator's calls could use the reserve, and a cluster without security has no administrator. The documents said that such calls wait there.
The test has no security. It passed only if a placement, which may use the reserve, happened to carry the request id in.

## Fix

[Without security](../../crates/controller/src/leader/backlog.rs), a stream's deletion has an administrator's share of the reserve. Opening a stream and getting a request id, which come before it, have the smaller share of listings,
since other clients may repeat them for as long as the log is full. Nothing changes until the controller's log has stalled, or in a secure cluster.

## Test

`a_deletion_makes_room_in_a_cluster_without_security_though_no_container_moves`, in `log_hazards`, fails without the fix. The older test is unchanged, and passes on those twelve seeds too.

## Cost

Without security, a stalled log takes an entry from the reserve about once a second while such calls wait. The part for takeovers and for freeing room is not touched. No format or protocol changed.

## What the first fix left

Clients that go on asking for request ids or opening streams use up the listings' share in a long outage. A deletion then waits, as it did before. With a budget of 2 MB the share took about 80 entries.
A worker that gives up on each renewal and tries again does this. One that waits for its renewal takes one entry. No fix was tried: without security, nothing tells a deletion's request id from another.

Opening a stream and getting a request id now [write nothing](../reads-without-entries.md), so the listings' share is gone. The test is
`a_stream_can_be_deleted_on_a_full_log_without_security_though_a_worker_has_kept_renewing`, in `control`.

## What failed on the way

The first failure was put down to [bug 136](136-new-leader-never-compacts.md) without a trace.

## Attempt to break it

An independent review ran twelve cases with and without the fix, on budgets of 768 KB to 2.3 MB, with snapshots of up to nearly a quarter of that. Eleven had clients that kept opening streams, asking for ids or deleting.
Each had ten minutes on a full log and then 400 restarts of hosts, and some had restarts of the leader too. None of them was worse with the fix.
It showed that the limit above is real, and found [bug 151](151-request-ids-use-up-the-reserve.md), which is older than the fix. By reading, neither share reaches the part for takeovers, and a secure cluster is not affected.
