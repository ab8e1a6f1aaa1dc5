# Bug 636: one unreadable object stops all streams' writes

It is open. An independent test of the log found it in release 0.2.0, on real processes.

## How it showed

A stream's newest object could not be read, and its container changed hands. That then tiered nothing, so the logs filled and another stream's writer stopped.

## Cause, by reading

In `host/src/container/tiering/object_check.rs`, a new owner waits for the newest objects before it allows puts, and retries on any error.

## Test

`tiering_goes_on_after_a_takeover_though_the_newest_object_cannot_be_read`, in `sim/tests/pipeline/bystanders.rs`, is expected to fail.
