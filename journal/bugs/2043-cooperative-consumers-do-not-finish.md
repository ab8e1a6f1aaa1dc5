# Bug 2043: cooperative consumers did not finish while their coordinator kept moving

## How it showed

In `make test-kafka`, the `cooperative-sticky` case of `test_confluent_kafkas_members_come_and_go_through_faults_and_repeat_no_committed_record` had not ended after 275 s, and was stopped.
The `range` case had just passed in 62 s. Both move the coordinator about every 3 s. It was one run, on two cores of a busy machine, and the hosts logged no error at its end.

It came back in six runs of eight on a busy machine.

## Cause

The first suspect was [the fix of bug 2080](2080-late-commit-after-a-thaw.md), which closes connections, and that was wrong. librdkafka's log showed members that were closed while their coordinator was away, and so could not leave.

- Each new coordinator gave such a member a whole session of 45 s. The coordinator moved every 3 s, so it was never dropped, and the rebalance never ended.
- A member that was closed during that rebalance sent its LeaveGroup behind its own JoinGroup, gave up after 2 s, and became another dead member.

Neither has to do with the assignor.

## Fix

A new coordinator stores, twice a second, how long each member that it has not yet heard has been silent. The next one goes on from there. Time without any coordinator does not count, so an outage drops nobody.
That alone failed three runs of three: a member that was dropped in the middle of a rebalance came back with the next coordinator. So a drop is stored at once, and a member that is waiting for its first generation is not stored.
A LeaveGroup overtakes a JoinGroup or SyncGroup that is waiting on its connection.

## Tests

`a_dead_member_is_dropped_and_a_live_one_kept_although_the_coordinator_moves_oftener_than_their_sessions`, `a_new_coordinator_waits_neither_for_a_member_that_was_dropped_nor_for_one_that_was_only_joining` and `a_member_can_leave_on_the_connection_where_it_waits_to_join`

The unchanged test on real processes then passed twice, in 97 and 278 s. Its limit is 300 s, and each member that fails to leave still costs a session of 45 s, so it may fail by chance.
It has since run out of time in [two runs of five](../testing-kafka.md#the-outside-suites). In the pause that was traced, two members had failed to leave, and librdkafka does not try again. Nothing was repeated or lost.
