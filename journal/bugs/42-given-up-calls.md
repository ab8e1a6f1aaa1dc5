# Bug 42: Calls that were given up while one container was stuck came to stop every commit

## How it showed

With one container stuck, 300 cuts of a wide stream were asked for and given up, and no transaction could begin. So too after 2,500 openings of a stream whose deletion waited for that container, with `waiting-call-bytes` at 1 MiB.

## Cause

A cut is charged to `transaction-bytes` until it is measured, and could take all that a new transaction may. A call that waits for a container is charged to `waiting-call-bytes` until it is answered. Nothing tells the leader that a caller has left.

## Fix

- Once cuts have a quarter of a limit on `transaction-bytes`, a stream that has a cut under way gets no other. Streams that are not stuck still get theirs.
- When a call is turned away for `waiting-call-bytes`, the next tick drops that client's calls that wait for a container: for a stream, a cut, a commit or its merges. Their outcome is unknown, as after a change of leader, and callers that are still there ask again.
  A deadline would have disturbed honest long waits when there is room for them.

## Tests

`cuts_that_were_given_up_while_one_container_is_stuck_stop_no_commit`, `calls_that_were_given_up_while_a_deletion_waits_stop_no_commit`, and the new `cuts_that_were_given_up_while_one_container_is_stuck_stop_no_cut_elsewhere`.

## Cost

The format of the controller's snapshot changed: it has each owner's total for cuts. At the limit, new calls are told to try again for up to a tick, which is 100 ms.

## What failed on the way

`participants_and_cuts_under_way_count_too` filled most of a quota with two cuts of one stream, which is now refused. Its second cut is of another stream, with the same sizes and limits.

## Attempt to break it

An independent review found nothing to mend.

- It read what becomes of a dropped call. The caller gets `Interrupted`, whose outcome is unknown. If a repeat is then turned away for the limit, the client library tries again under the same request id, and any error that it gives stays unknown.
- The test lowers the limit to 1 MiB, and by default a host's limit on one connection is met first. So the same was run in the simulator at the default limits, without security, with 700,000 openings given up.
  The client replaced its clogged connection five times, and all 500 commits succeeded. That takes most of a minute, and was not kept as a test.
- The changed `participants_and_cuts_under_way_count_too` was checked. It has the same quota and sizes, requires the same refusal, and requires one more.
