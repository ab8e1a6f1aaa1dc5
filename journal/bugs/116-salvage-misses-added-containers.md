# Bug 116: a salvage misses the events of a container that was added since the backup

**Open.** The runbook warns that what was acknowledged since the backup can be missing. But here no log server has lost anything, and the salvage ends without an error.

## How it showed

A review of [bug 65](65-old-segments.md) suspected it, and a later one ran it in the simulator. A host is added after the backup, and a stream is spread over its container too.
After the restore every node starts, and the salvage finds 42 of 50 events. With more scales it found 35, whether or not segments had been forgotten.

With the added host left off, the salvage had not ended after two minutes. That client had no deadline. The command has one, and was not run.

## Cause

The controller gives the returning host a container with the same number, so the salvage does ask it. It answers that it has no segment of the stream.
By reading, the registry has no record of its log, so the log begins again, empty. `ledger/rediscover` looks only for a log whose start the servers no longer have.

## Fix

None was tried, for lack of time. In a cluster that can only be read, a takeover of a log without a ledger could rediscover it from what the servers hold.
That would leave the containers that the controller does not make again. A salvage should fail if a log server holds a log that it has not asked about.

## Tests

Expected to fail: `a_salvage_finds_the_events_of_a_container_that_was_added_since_the_backup`, in `cargo test -p anabranch-sim --test log_hazards`. It copies the command's loop.
