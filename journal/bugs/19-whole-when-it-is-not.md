# Bug 19: `node wait` called a cluster whole that was not

## How it showed

It returned at once with both standby controllers frozen, so a rolling restart went on to stop the only controller that ran. It also returned while a log server was sick.
A third case, an open ledger that is short of a copy, has [a file of its own](19-open-ledger-called-whole.md).

## Cause

The leader counted the calls that standbys held open, and a frozen process keeps its call open. One that had reconnected could count twice. Of a log server it asked only that it answer.

## Fix

The leader asks each standby afresh whether it reaches the registry and the controller's log, and counts each address once. Every host and log server with a verdict is pending, unless it is drained.

## Tests

`cargo test -p anabranch-cli --test cli operators::whole::` runs `controllers_that_have_long_been_frozen_are_not_counted` and `the_wait_lasts_as_long_as_a_log_server_is_sick`.
`the_cluster_is_not_whole_while_a_log_server_is_sick` and `a_standby_that_could_not_take_over_does_not_make_the_cluster_whole` are in `cargo test -p anabranch-sim --test sim control::`.

## Cost

The protocol has one more call, and a standby gives its address. `node wait` lasts until a verdict is lifted, which takes 5 to 40 s after the node is well.

## What failed on the way

Counting only standbys that had spoken lately was considered. It would still have counted one that is cut off from the log servers.

## Attempt to break it

An independent review ran `node wait --controllers 3` on real processes. It returned though the registry ran for only 30 ms in every 1.5 s. After it had returned, the leader and a log server were frozen together:
a transaction committed within 0.5 s, the count of events was right, and a second wait did not return. No disk was wiped. By reading: the wait does not look at etcd's own members.
