# Bug 2043: cooperative consumers did not finish while their coordinator kept moving

This is open, and its cause is not known.

## How it showed

In `make test-kafka`, the `cooperative-sticky` case of `test_confluent_kafkas_members_come_and_go_through_faults_and_repeat_no_committed_record` had not ended after 275 s, and was stopped.
The `range` case had just passed in 62 s. Both move the coordinator about every 3 s. It was one run, on two cores of a busy machine, and the hosts logged no error at its end.

## What to suspect

It was the first run since [the fix of bug 2080](2080-late-commit-after-a-thaw.md), which closes a connection at its first commit after each such move. A cooperative member also commits while it rebalances, on the same connection.
Another run of confluent-kafka on that fix hung without a coordinator, but its data folder had been deleted under it.

Run the case with and without `Shard::require_new_connection`, and with librdkafka's `debug=cgrp`.
