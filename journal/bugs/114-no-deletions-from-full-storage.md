# Bug 114: a host that starts on storage that takes no puts deletes nothing there

**Open.** The challenge of [bug 74](74-copy-of-a-running-cluster.md) caused it. It breaks O11 of [the promises](../../docs/promises.md), and loses nothing.

## How it showed

An independent review had the simulator's storage hold every put, restarted the host, and deleted a stream. Two minutes later all 20 of its objects were still there. Without the restart, none was.
Storage that is full, or over its quota, refuses puts too. Neither retention nor a deletion then makes room, so tiering stays stopped until an operator makes some. That was not run on a real disk.

## Cause

A starting host deletes nothing until it has put its challenge ten times and no other cluster has objected (`badge/challenge.rs`). With several file stores, only the first one counts.

## Fix

None was made. A host could go ahead once its puts have failed for long, but so could a copy's, which would then delete a running original's objects. That is worse.

## Tests

In `pipeline`, `a_host_that_starts_on_storage_that_takes_no_puts_deletes_what_is_not_needed` is expected to fail. `a_deleted_streams_objects_are_deleted_from_storage_that_takes_no_puts` is its control.
