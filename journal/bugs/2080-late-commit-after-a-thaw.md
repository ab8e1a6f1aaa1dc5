# Bugs 2080 and 2081: a thawed coordinator served an old commit of offsets

## How it showed

A host was frozen for 3 s with a commit of offset 2 in its socket. The client committed 1000 at the next coordinator. After the thaw the group was at 2, in three freezes of four.
In the older protocol, a late TxnOffsetCommit joined the next transaction in the same way (2081), so an exactly-once program would have repeated input.

## Cause

The thawed listener began a new tenure from its old view, fenced the true coordinator, and served what was in its sockets.
The rule against late offsets compared only connections to one listener.

## Fix

A tenure notes the next connection's number when it has loaded. OffsetCommit, and the older protocol's calls within a transaction, close any connection that is older. A client that still means its request sends it again.
A shard without rows closes none, so a new cluster's clients do not reconnect.

## Test

`a_commit_that_lay_in_a_frozen_coordinators_socket_undoes_no_later_one`. It was not run without the fix. The two reproductions on real processes held in six thaws each.

## What is left

[Bug 2460](2460-late-kafka-requests.md) has the other requests that could come late.
