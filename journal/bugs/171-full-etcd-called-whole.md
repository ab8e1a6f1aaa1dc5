# Bug 171: a full etcd was taken for an outage, and the cluster was called whole

This is fixed.

## How it showed

With etcd's NOSPACE alarm raised, `node wait` said that the cluster was whole, and `status` showed nothing. A rolling restart would have gone ahead, and left the first host's container unserved.
Seven nodes' retries made 400 proposals a second.

## Cause

Three gRPC codes were final, and every other error was tried again on the next member after 50 ms. No error had a type.

## Fix

etcd's errors were read against its source: `api/v3rpc/rpctypes/error.go`, the server's `v3rpc/util.go`, `quota.go` and `watch.go`, and the client's `retry.go`. [faults](../../crates/registry/src/etcd/faults.rs) has the table. What was not obvious:

- A full database and a busy one share a code, and "too many requests" is mapped to an error that has no code. So the fixed texts are matched whole, as etcd's own client does.
- "revision of auth store is old" is `InvalidArgument`, though the same request succeeds a moment later. It used to stop a node.
- A message that is over gRPC's limit is `ResourceExhausted`, and was tried for ever. It is now final.
- A learner's refusal is one member's, and another is tried.

A full or corrupt etcd gets one try from each process every two seconds.

To know of it in an idle cluster, the leader tries a write whenever the status is asked, at most once a second. The write expects a revision that no key has, so it changes nothing.
etcd charges its quota for the dearer branch of a transaction before it compares, so it refuses this one just as it would a real one.
Asking for the list of alarms was the other option. That misses a database which is at its quota with no alarm yet, and a node that may read and not write.

## Tests

`cargo test -p anabranch-cli --test cli registry::etcd_errors::` fills a real etcd, and follows the runbook's remedy. The CORRUPT alarm is covered only by the table's unit test.
