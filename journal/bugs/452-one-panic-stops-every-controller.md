# Bug 452: a panic in one call stopped every controller

## How it showed

[Bug 445](445-a-deletion-kills-the-controllers.md) was one bad deletion, and it killed all three controllers. A review of the design noted that any panic in a call would do the same.

## Cause

A panic stopped the process, and the client's retries took the call to each next leader.

## Fix

A panic during a call, a decision or a queued job ends the term, as a crash would, but not the process. That remembers the work in `leader/quarantine.rs`, and skips it for ten minutes. Any other panic still stops the process.

| rejected | because |
| --- | --- |
| Catch the panic and go on leading | The state is half changed, and the record in the open batch would kill every replay |
| Refuse the call for good | Another leader may have applied it, so only "unknown" is true |
| Abort a commit whose decision panics | Its worker would make the same commit again, and depose a leader each time |

## Tests

`controller/tests/cluster/panics.rs` plants a panic in a call and in a job. No real request is known to cause one, so this has run only in the simulator.

## Cost

The leader encodes and checksums each call that has no receipt. The same command under a new request id costs another change of leader, at each controller that comes to lead.
