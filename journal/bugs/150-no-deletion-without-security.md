# Bug 150: without security, a stream could not be deleted while the controller's log was full

Fixed. It lost nothing. The deletion, which would have freed the log, waited for long-term storage to return.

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

**Limit.** Clients that go on asking for request ids, as those that renew transactions do, can use up the listings' share in a long outage. A deletion then waits, as it did before. That is from reading, and was not run.

## What failed on the way

The first failure was put down to [bug 136](136-new-leader-never-compacts.md) without a trace.

## Attempt to break it

None yet.
