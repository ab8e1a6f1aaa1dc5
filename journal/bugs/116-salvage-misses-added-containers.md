# Bug 116: a salvage misses the events of a container that was added since the backup

The runbook warns that what was acknowledged since the backup can be missing. But here no log server had lost anything, and the salvage ended without an error.

## How it showed

A review of [bug 65](65-old-segments.md) suspected it, and a later one ran it in the simulator. A host is added after the backup, and a stream is spread over its container too.
After the restore every node starts, and the salvage finds 42 of 50 events. With more scales it found 35, whether or not segments had been forgotten.

With the added host left off, the salvage had not ended after two minutes. That client had no deadline. The command has one, and was not run.

## Cause

The controller gives the returning host a container with the same number, so the salvage did ask it. But the registry had no ledger of its log, so the log began again, empty.
`ledger/rediscover.rs` looked only for a log whose start the servers no longer have.

## Fix

In a cluster that can only be read, a log without a ledger on record is found again from what the servers hold. If it has no snapshot yet, it is replayed from its first entry.

A container that the controller does not make again, because its host stays away, is still not asked for its segments. In the two such runs that were tried the salvage did not end, so it did not pass for whole.
By reading, it could miss such a container without a sign if no other segment leads there. No run has shown that. Failing whenever a log server holds a log that the salvage has not asked about would rule it out.

## Tests

In `cargo test -p anabranch-sim --test sim forgotten_since_backup`. They copy the command's loop.

- `a_salvage_finds_the_events_of_a_container_that_was_added_since_the_backup` failed before the fix. It now also requires that the salvage succeeds, with a new client, on four seeds, half of them with forgotten segments.
- `a_salvage_does_not_pass_over_an_added_container_whose_host_stays_away` has the two runs above.

## Cost

In a salvage, a log without a ledger on record waits until every log server has answered or is declared lost.

## Attempt to break it

An independent review read the fix, and ran nothing against it. It found no fault, and the fix stays. It is reached only in a cluster that can only be read.
It noted that the log still began again, empty, if the servers had lost both its first entry and all its snapshots. A test then showed that: the log's first servers are declared lost before a repair is made.
The takeover now waits, and says what for, as it does for any other entry that no server can give. It goes on if one of those servers returns.
The test is `a_salvaged_log_whose_beginning_is_missing_does_not_begin_again_empty`. A log of which no server has anything still begins empty, as one that never began must.
[A later review](../review-log.md) read that wait, and found no fault.
